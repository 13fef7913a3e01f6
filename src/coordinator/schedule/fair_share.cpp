#include "coordinator/schedule/fair_share.h"

#include <algorithm>

#include "base/math/math.h"

namespace ferry {
namespace {

// The first artist stays first until this far past the next, since every switch cools the caches.
constexpr double kSlice = 0.5;
// Leads are capped both ways. They would grow without limit beside a job that cannot fill the farm.
constexpr double kMostLead = 2 * FairShare::kHorizon;
// A lesser ratio between two jobs' work could be an error of the estimates.
constexpr double kClearlyMore = 1.5;
// A job that goes first for its preview has the farm for its later passes too, until its last
// tile has a sample and the leader has heard so. A preview therefore counts as at least this much
// work, and a draft that will end sooner stays ahead of it.
constexpr double kLeastPreviewWork = FairShare::kHorizon / 3;
// An artist whose longer jobs have used up the horizon may borrow this much more for brief ones.
constexpr double kCreditForBriefJobs = FairShare::kHorizon / 2;

bool is_brief(const Claim& claim) { return claim.work_left < FairShare::kBriefWork; }

double work_to_goal(const Claim& claim) {
  if (claim.work_to_preview == 0) return claim.work_left;
  return min(claim.work_left, max(claim.work_to_preview, kLeastPreviewWork));
}

// Sorts by priority and keeps the order otherwise, except that a job overtakes those with clearly
// more work.
template <typename Work>
void put_in_order(std::span<const Claim*> claims, Work work) {
  std::ranges::stable_sort(claims, std::greater(), &Claim::priority);
  for (auto next = claims.begin(); next != claims.end(); ++next) {
    auto place = next;
    while (place != claims.begin() && place[-1]->priority == (*next)->priority &&
           work(*place[-1]) > kClearlyMore * work(**next)) {
      --place;
    }
    std::rotate(place, next, next + 1);
  }
}

// Sorts one artist's jobs into the order in which they are to end. To prevent starvation, the
// oldest job of the highest priority stays among the first kJobsInHand.
void arrange(std::vector<const Claim*>& queue) {
  const Claim* eldest = std::ranges::max(queue, {}, &Claim::priority);
  put_in_order(queue, [](const Claim& claim) { return claim.work_left; });
  const size_t hand = min(queue.size(), FairShare::kJobsInHand);
  if (const auto place = std::ranges::find(queue, eldest); place >= queue.begin() + hand)
    std::rotate(queue.begin() + hand - 1, place, place + 1);
}

// Predicts how the queue will move if no other job comes. Jobs end in the order of the lead to
// which each takes its artist, so the time until one ends is all the work done below that level.
class Forecast {
 public:
  void add_artist(double lead) { levels_.push_back({lead}); }
  // Adds a job of the last artist added, and returns the level at which it ends.
  double add_job(double work) { return levels_.back().emplace_back(levels_.back().back() + work); }

  double work_below(double level) const {
    double work = 0;
    for (const std::vector<double>& levels : levels_) {
      const auto unfinished = std::upper_bound(levels.begin() + 1, levels.end(), level);
      const double reached = unfinished == levels.end()
                                 ? levels.back()
                                 : max(unfinished[-1], level - FairShare::kHorizon);
      work += reached - levels.front();
    }
    return work;
  }

 private:
  std::vector<std::vector<double>> levels_;  // For each artist: now, and after each job.
};

}  // namespace

std::vector<Place> FairShare::line_up(std::span<const Claim> claims) {
  Queues queues;
  for (const Claim& claim : claims) queues[claim.artist].push_back(&claim);
  settle(queues);

  Forecast forecast;
  std::map<uint32_t, std::pair<double, double>> levels;  // At which each job starts and ends.
  std::vector<std::pair<double, const Claim*>> marks;
  for (auto& [artist, queue] : queues) {
    arrange(queue);
    const double lead = leads_.at(artist);
    forecast.add_artist(lead);
    for (size_t ahead = 0; ahead < queue.size(); ++ahead) {
      const Claim& claim = *queue[ahead];
      const double start = ahead < kJobsInHand ? lead + claim.work_to_preview
                                               : levels.at(queue[ahead - kJobsInHand]->job).second;
      levels[claim.job] = {start, forecast.add_job(claim.work_left)};
    }
    put_in_order(std::span(queue).first(min(queue.size(), kJobsInHand)), work_to_goal);
    double mark = lead - (artist == first_artist_ ? kSlice : 0);
    if (is_brief(*queue.front())) {
      marks.emplace_back(mark - kCreditForBriefJobs, queue.front());
      queue.erase(queue.begin());
    }
    for (const Claim* claim : queue)
      marks.emplace_back(mark += min(work_to_goal(*claim), FairShare::kHorizon), claim);
  }
  std::ranges::stable_sort(marks, {}, [](const auto& entry) {
    return std::pair(entry.first, -int64_t{entry.second->priority});
  });
  first_artist_ = marks.empty() ? "" : marks.front().second->artist;

  std::vector<Place> line;
  for (const auto& [mark, claim] : marks) {
    const auto [start, end] = levels.at(claim->job);
    line.push_back(
        {claim->job, mark, forecast.work_below(start), forecast.work_below(end), is_brief(*claim)});
  }
  return line;
}

// Leads are measured from their mean, which is what a fair share would have given each artist.
void FairShare::settle(const Queues& queues) {
  double sum = 0;
  for (const auto& entry : leads_) sum += entry.second;
  for (auto& [artist, lead] : leads_)
    lead = clamp(lead - sum / static_cast<double>(leads_.size()), -kMostLead, kMostLead);
  std::erase_if(leads_, [&](const auto& entry) {
    return queues.empty() || (entry.second <= 0 && !queues.contains(entry.first));
  });
  for (const auto& entry : queues) leads_.try_emplace(entry.first);
}

}  // namespace ferry
