#pragma once

#include "simulator/nemesis.h"
#include "simulator/order.h"

namespace ferry::simulator {

// What a checker may know, beside what clients are told. No node can see it.
struct Truth {
  const Timeline& timeline;
  const Scenario& scenario;
  Farm& farm;
  const Nemesis& nemesis;
  const std::deque<Order>& orders;
  Sightings& sightings;
};

// Checks one of the promises of docs/promises.md. It throws a Violation when that is broken.
class Promise {
 public:
  explicit Promise(const Truth& truth) : truth_(truth) {}
  virtual ~Promise() = default;

  // For every answer, in the order in which clients get them.
  virtual void witness(const Exchange& exchange) = 0;
  // A few times a second.
  virtual void inspect() {}

 protected:
  const Truth truth_;
};

// 1. What is acknowledged is on two disks, and is never forgotten.
std::unique_ptr<Promise> check_durability(const Truth& truth);
// 2. Every tile is the reference's, bit for bit, and a job that is done has them all.
std::unique_ptr<Promise> check_exactness(const Truth& truth);
// 3. A count is shown only once it is on two disks, and never falls.
std::unique_ptr<Promise> check_counts(const Truth& truth);
// 4. A job is paused when something that it needs has no copy, and only then.
std::unique_ptr<Promise> check_pauses(const Truth& truth);
// 5. Overload refuses new jobs, drops none, and fills no queue past its limit.
std::unique_ptr<Promise> check_admission(const Truth& truth);
// A job that waits says why. Beside a flood, no artist gets far more time than one who is waiting.
std::unique_ptr<Promise> check_fairness(const Truth& truth);
// A change to a job is made once, and lasts; a try and the end of the one before appear together.
std::unique_ptr<Promise> check_changes(const Truth& truth);
// A drain lasts, and a worker that is said to be drained has nothing that two others lack.
std::unique_ptr<Promise> check_drains(const Truth& truth);
// A disk that hangs is named within 15 s, and one that is only slow or busy never is.
std::unique_ptr<Promise> check_disks(const Truth& truth);
// A store has every scene, image of a shot and finished image, from before it is acknowledged.
std::unique_ptr<Promise> check_store(const Truth& truth);

}  // namespace ferry::simulator
