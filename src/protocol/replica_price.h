#pragma once

#include <chrono>

// The terms on which workers and the leader weigh a region's visits against the cost of a replica.
namespace ferry {

// Forwarding a ray, with the waiting that it causes, costs about as much as copying this many bytes
// of a region. See journal/eager-replicas.md.
inline constexpr double kRentBytes = 384;
// While nothing is traced, a copy delays nobody, and is made for this share of its price.
inline constexpr float kIdlePrice = 1.0F / 4096;
// Visits count half as much once their worker has traced for this long.
inline constexpr std::chrono::seconds kHalfLifeOfVisits{5};

// For a number of visits in a message. It is false for a NaN.
constexpr bool is_a_count(float visits) { return visits >= 0 && visits < 1e18F; }

}  // namespace ferry
