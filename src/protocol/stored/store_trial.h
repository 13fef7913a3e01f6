#pragma once

#include "protocol/stored/store_link.h"

namespace ferry {

// Finds out whether this node can use the farm's store, whether or not it is given work there. So
// a node that has been spared that work is not taken for mended, and an idle one is not taken for
// sound. It has a link of its own, where it neither waits behind the node's calls nor hides their
// troubles.
//
// A trial reads the marker, unless the node has lately read something. It also writes, if there is
// any reason for doubt.
class StoreTrial {
 public:
  enum class Role { kWorker, kCoordinator };  // The second must be able to list, too.

  StoreTrial(Runtime& runtime, OpenStore open, Role role);

  // The link for the node's work. Any trouble there, or a put that is late, is a reason for doubt.
  StoreLink& watched_link() { return watched_; }
  // An empty location changes nothing.
  void open(const std::string& location, uint64_t farm);

  // Why the node has been unable to use the store for some seconds, or an empty string.
  std::string trouble() const;
  // Whether a trial with a write has just passed, or there is no store. Asking brings on another.
  bool has_just_passed();
  // Calls back once, within a second, with the leader's probe as this node finds it, or with an
  // empty string.
  void read_probe(std::function<void(std::string_view)> done);
  // Answers whether this node finds the backup whole.
  void serve(const pb::ReadBackup& request, Endpoint::Respond respond);

 private:
  class Watched;
  // Attempts of which none has succeeded yet.
  struct Drought {
    Instant since;
    Instant last_failure;
    std::string why;
  };

  OpenStore watched_opener();
  void review();
  void read(bool writes);
  void conclude(Instant began, bool has_written, const ObjectStore::Answer& answer);
  void hear_of_a_put(const ObjectStore::Answer& answer);

  Runtime& runtime_;
  const OpenStore open_;
  const Role role_;
  StoreLink link_{runtime_, open_};
  StoreLink watched_{runtime_, watched_opener()};
  StoreKeys keys_{0};
  Instant last_trial_;
  Instant last_read_;  // This and the next are of the watched link.
  Instant last_untroubled_;
  bool is_in_doubt_ = false;
  std::optional<Drought> trials_;
  Instant proven_until_;
  Duration patience_ = kSlowCallTimeout;  // It grows for a store that is only slow.
  std::optional<Drought> failed_puts_;
  uint32_t puts_under_way_ = 0;
  Instant last_put_;  // When one last ended, or began alone.
  Lifetime lifetime_;
};

}  // namespace ferry
