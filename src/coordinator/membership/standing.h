#pragma once

#include "runtime/runtime.h"

namespace ferry {

struct Member;

// The one verdict on a worker, from which follows all that it may be given. The sensors only add
// evidence to its Member. The order matters: each group may do all that the groups before it may.
enum class Standing : uint8_t {
  // Down. It gets no work, and its copies do not count.
  kSilent,  // Or its process is gone, it hears no plans, or etcd has yet to record its session.
  kQuarantined,  // Its machine is only half alive.
  kHung,         // Its disk hangs, so any of its threads may be stuck.
  kStopped,      // It has said goodbye.
  // Up. Its copies may be read.
  kLeaving,
  // Staying. Its copies count.
  kUnfit,  // It is both full and relieved.
  kFull,   // It takes no copies, usually since its disk is full or failing, but it serves rays.
  // Writable. It is given copies.
  kRelieved,  // It is given rays and tiles only if nobody else can take them.
  kWorking,
};

// What the farm as a whole allows.
struct Circumstances {
  Instant now;
  Duration silence_limit{};
  bool has_an_heir = false;  // Some worker could take the last copies of those that have notice.
  bool spares_the_draining = false;
  bool spares_the_crashing = false;
  bool spares_the_lagging = false;
};

Standing judge(const Member& member, const Circumstances& farm);
// Why it has its standing, for people. It is empty for a worker that has no trouble.
std::string trouble_of(const Member& member, Instant now);

}  // namespace ferry
