#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

namespace ferry {

// A job that could be traced. All work and time here is in seconds of the whole farm.
struct Claim {
  uint32_t job = 0;
  std::string artist;
  int32_t priority = 0;
  double work_left = 0;
  double work_to_preview = 0;  // Zero once every pixel has a sample.
};

// A job's place in the order, and a forecast of its start and end.
struct Place {
  uint32_t job = 0;
  // The sort key: its artist's lead over a fair share once the job has reached its next goal.
  double mark = 0;
  // If no other job comes, the work that the farm does before this one's artist gets to it, and
  // before it ends.
  double starts_after = 0;
  double ends_after = 0;
  bool is_brief = false;
};

// Puts jobs in the order in which workers are to prefer them, by fair queueing among artists.
//
// The farm's time is owed equally to the artists who want it, however many jobs they have and at
// whatever priority. But an artist may borrow a few seconds if that reaches a goal: a first
// preview, or the end of a job. So a draft has the whole farm at once and its artist pays it back
// afterwards, long frames take turns, and nobody falls far behind an equal share.
class FairShare {
 public:
  // A goal that is further off than this counts as no nearer than any other.
  static constexpr double kHorizon = 12;
  // A job with less work than this is brief, as each coarse picture of live lighting is.
  static constexpr double kBriefWork = 0.5;
  // So many of one artist's jobs may be traced together: the first in line.
  static constexpr size_t kJobsInHand = 4;

  void charge(const std::string& artist, double work) { leads_[artist] += work; }
  // `claims` are in the order of submission.
  std::vector<Place> line_up(std::span<const Claim> claims);

 private:
  using Queue = std::vector<const Claim*>;
  using Queues = std::map<std::string, Queue>;

  void settle(const Queues& queues);

  // Each artist's lead: the time had beyond a fair share. It outlasts their jobs until it is
  // repaid.
  std::map<std::string, double> leads_;
  std::string first_artist_;
};

}  // namespace ferry
