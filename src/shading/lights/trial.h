#pragma once

#include <cstdlib>

namespace ferry {

// Switches between the candidates that journal/light-tree.md compares.
inline float trial(const char* name, float otherwise) {
  const char* value = std::getenv(name);
  return value ? std::strtof(value, nullptr) : otherwise;
}

inline const float kTrialNear = trial("NEAR", 2);
inline const float kTrialOdds = trial("ODDS", 1);
inline const float kTrialEmit = trial("EMIT", 0);
inline const float kTrialReceive = trial("RECEIVE", 0);
inline const float kTrialFloor = trial("FLOOR", 1);
inline const float kTrialSoften = trial("SOFTEN", 0);
inline const float kTrialBoxCenter = trial("BOX_CENTER", 0);
inline const float kTrialFeatures = trial("FEATURES", 6);
inline const float kTrialPowerOnly = trial("POWER_ONLY", 0);
inline const float kTrialCost = trial("COST", 0);
inline const float kTrialMean = trial("MEAN", 0);

}  // namespace ferry
