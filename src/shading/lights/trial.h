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
inline const float kTrialEmit = trial("EMIT", 0.75f);
inline const float kTrialReceive = trial("RECEIVE", 1);
inline const float kTrialFloor = trial("FLOOR", 0.0001f);
inline const float kTrialFalloff = trial("FALLOFF", 1);
inline const float kTrialFar = trial("FAR", 0.5f);
inline const float kTrialFeatures = trial("FEATURES", 3);
inline const float kTrialCost = trial("COST", 3);
inline const float kTrialMean = trial("MEAN", 0);
inline const float kTrialCosine = trial("COSINE", 1);
inline const float kTrialSlack = trial("SLACK", 0.03f);

}  // namespace ferry
