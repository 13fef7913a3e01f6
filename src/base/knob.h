#pragma once

#include <cstdlib>

// Temporary: lets one build compare designs on real machines.
#define FERRY_KNOB(name, usual)                                \
  ([] {                                                        \
    static const double value = [] {                           \
      const char* text = std::getenv("FERRY_TRY_" #name);      \
      return text != nullptr ? std::atof(text) : double{usual}; \
    }();                                                       \
    return value;                                              \
  }())
