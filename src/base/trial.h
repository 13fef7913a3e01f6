#pragma once

#include <cstdlib>
#include <cstring>

// For an experiment only: FERRY_TRY lists the controllers to change.
#define FERRY_TRIES(word)                                                     \
  ([] {                                                                       \
    static const char* const list = std::getenv("FERRY_TRY");                 \
    static const bool on = list != nullptr && std::strstr(list, word) != nullptr; \
    return on;                                                                \
  }())
