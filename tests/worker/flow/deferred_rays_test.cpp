#include "worker/flow/deferred_rays.h"

#include <gtest/gtest.h>

#include "protocol/wire/ray_record.h"

namespace ferry {
namespace {

constexpr uint32_t kRays = 10'000;
constexpr size_t kLeast = 100;

// One ray for each attempt.
DeferredRays many_rays() {
  DeferredRays deferred;
  Bytes ray;
  RayRecord::write(ray, ShadowRay{}, Cursor{1});
  for (uint32_t number = 0; number < kRays; ++number)
    deferred.add({{.attempt = number}, RunKind::kRays, ray});
  return deferred;
}

TEST(DeferredRays, DrainsInOrderAndEverFasterWhileRaysGetThrough) {
  DeferredRays deferred = many_rays();
  uint32_t next = 0;
  for (int round = 0; round < 5; ++round) {
    deferred.release(kLeast, kGigabyte,
                     [&](const ferry::Run& run) { EXPECT_EQ(run.ticket.attempt, next++); });
  }
  EXPECT_EQ(next, kRays);
  EXPECT_EQ(deferred.bytes(), 0);
}

TEST(DeferredRays, TriesFewWhileAllComeBack) {
  DeferredRays deferred = many_rays();
  for (int round = 0; round < 20; ++round) {
    std::vector<std::pair<Ticket, Bytes>> released;
    deferred.release(kLeast, kGigabyte, [&](const ferry::Run& run) {
      released.emplace_back(run.ticket, Bytes(run.records.begin(), run.records.end()));
    });
    EXPECT_EQ(released.size(), kLeast);
    for (const auto& [ticket, rays] : released) deferred.add({ticket, RunKind::kRays, rays});
  }
}

TEST(DeferredRays, KeepsNothingOfAMalformedRun) {
  DeferredRays deferred;
  Bytes ray;
  RayRecord::write(ray, ShadowRay{}, Cursor{1});
  ray.pop_back();
  EXPECT_THROW(deferred.add({{}, RunKind::kRays, ray}), BadInput);
  EXPECT_EQ(deferred.bytes(), 0);
}

}  // namespace
}  // namespace ferry
