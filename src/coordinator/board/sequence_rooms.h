#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "protocol/records.pb.h"

namespace ferry {

// The room that sequences were given at their submits. A sequence is admitted as one job of the
// size of its largest frame, and keeps that room and its place in the queue until it ends. So
// whenever it has no job on the board, its next frame may enter unasked. Any frame beside that one
// is admitted as a new job is, and loses only time if it is refused.
class SequenceRooms {
 public:
  struct Room {
    std::string artist;
    std::string scene;       // Of its first frame.
    bool has_ended = false;  // What it still keeps then has only the room that is free.
    pb::JobRecord largest;   // It has only the sizes.
    uint64_t paths = 0;      // Of the frames that are ready to become jobs.
  };

  // By the sequences' numbers.
  const std::map<uint32_t, Room>& all() const { return rooms_; }
  Room& operator[](uint32_t sequence) { return rooms_[sequence]; }
  void erase(uint32_t sequence) { rooms_.erase(sequence); }
  bool is_unfinished(uint32_t sequence) const {
    const auto room = rooms_.find(sequence);
    return room != rooms_.end() && !room->second.has_ended;
  }

  // The jobs of its frames, from before they are recorded until they are forgotten.
  const std::set<uint32_t>& jobs_of(uint32_t sequence) const {
    const auto jobs = jobs_.find(sequence);
    return jobs == jobs_.end() ? kNoJobs : jobs->second;
  }
  void add_job(uint32_t sequence, uint32_t job) { jobs_[sequence].insert(job); }
  void remove_job(uint32_t sequence, uint32_t job) {
    jobs_[sequence].erase(job);
    if (jobs_[sequence].empty()) jobs_.erase(sequence);
  }

 private:
  friend class Invariants;

  std::map<uint32_t, Room> rooms_;
  std::map<uint32_t, std::set<uint32_t>> jobs_;
  inline static const std::set<uint32_t> kNoJobs;
};

}  // namespace ferry
