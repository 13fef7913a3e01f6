#pragma once

#include <gtest/gtest.h>

#include "protocol/stored/store_keys.h"
#include "simulator/restores/site.h"

namespace ferry::simulator {

// A farm that is to be backed up, and an empty one with the same store.
class TwoFarms : public ::testing::Test {
 protected:
  using Fate = Site::Fate;
  static constexpr Machine::Role kWorker = Machine::Role::kWorker;
  static constexpr Machine::Role kCoordinator = Machine::Role::kCoordinator;

  size_t objects_with(std::string_view part) const {
    return std::ranges::count_if(bucket_.objects(),
                                 [&](const auto& object) { return has(object.first, part); });
  }
  static bool has(std::string_view text, std::string_view part) {
    return text.find(part) != std::string_view::npos;
  }

  Timeline timeline_{1, false};
  Bucket bucket_{timeline_};
  Site old_{timeline_, bucket_};
  Site new_{timeline_, bucket_};
  const ToyScene& city_ = toy_scenes().front();
  const ToyScene& docks_ = toy_scenes().back();
};

}  // namespace ferry::simulator
