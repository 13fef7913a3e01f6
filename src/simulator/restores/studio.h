#pragma once

#include "simulator/restores/audit.h"
#include "simulator/restores/saboteur.h"

namespace ferry::simulator {

// One farm and its people, who push, submit, remove and rotate backups all at once. It keeps track
// of what the farm has acknowledged.
class Studio {
 public:
  // Jobs expire after `keep_images`, if there are more than a few.
  Studio(Timeline& timeline, Audit& audit, Duration keep_images);

  // These start and stop the work and the faults. What has been begun is seen through.
  void begin();
  void rest();
  // Throws a Violation if the farm lists a backup that it had refused before it was made.
  void check_refusals(const pb::ApiResponse& listing) const;
  // Begins a backup, and returns its name.
  std::string back_up(const Runtime::Task& then);

  Site site;
  Saboteur saboteur;
  Holdings holdings;
  bool is_replaced = false;  // So what it is asked to remove must stay.

 private:
  using Answer = std::function<void(const pb::ApiResponse&)>;
  using Chore = void (Studio::*)(const Runtime::Task& then);

  void repeat(Chore chore, Duration least, Duration most);
  void place_order(const Runtime::Task& then);
  void witness(const Exchange& exchange, Time placed);
  void remove_something(const Runtime::Task& then);
  void give_up(const std::string& name, bool with_its_job);
  void rotate_backups(const Runtime::Task& then);
  // Asks until there is an answer, or that time has come.
  void persist(const pb::ApiRequest& request, Time until, const Answer& answer);

  Timeline& timeline_;
  RandomStream random_ = timeline_.story_stream("studio");
  Audit& audit_;
  const Duration keep_images_;
  Client client_;
  std::deque<Artist> artists_;
  std::map<std::string, bool> given_up_;  // By name: whether its job was too.
  std::set<std::string> refused_backups_;
  int orders_left_ = 0;
  bool is_working_ = false;
};

}  // namespace ferry::simulator
