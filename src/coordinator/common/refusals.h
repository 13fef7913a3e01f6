#pragma once

#include <chrono>

#include "base/error.h"

// The errors with which a leader refuses a request. Reply turns each into the status of an answer.
namespace ferry {

// Names a scene or job that the farm does not have.
struct NotFound : BadInput {
  using BadInput::BadInput;
};

// Asks for a change to something that has been changed since the client looked.
struct Conflict : RefusedForNow {
  using RefusedForNow::RefusedForNow;
};

// Asks for what the leader will know in a moment. Clients repeat such a request by themselves.
struct NotYetKnown : RefusedForNow {
  using RefusedForNow::RefusedForNow;
};

// Asks for more than the farm has room for.
struct NoRoom : RefusedForNow {
  NoRoom(const std::string& why, std::chrono::seconds wait)
      : RefusedForNow("{}; try again in {} s", why, wait.count()), retry_after(wait) {}

  std::chrono::seconds retry_after;
};

}  // namespace ferry
