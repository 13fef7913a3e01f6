#pragma once

#include <chrono>

#include "base/error.h"
#include "coordinator/config/timing.h"

// The errors with which a leader refuses a request. Reply turns each into the status of an answer.
namespace ferry {

// The request names a scene or job that the farm does not have.
struct NotFound : BadInput {
  using BadInput::BadInput;
};

// The request changes something that has changed since the client read it.
struct Conflict : RefusedForNow {
  using RefusedForNow::RefusedForNow;
};

// The leader will know the answer in a moment. Clients retry such a request by themselves.
struct NotYetKnown : RefusedForNow {
  using RefusedForNow::RefusedForNow;
};

// The request needs more than the farm has room for.
struct NoRoom : RefusedForNow {
  NoRoom(const std::string& why,
         std::chrono::seconds wait = std::chrono::ceil<std::chrono::seconds>(kRepairDelay))
      : RefusedForNow("{}; try again in {} s", why, wait.count()), retry_after(wait) {}

  std::chrono::seconds retry_after;
};

}  // namespace ferry
