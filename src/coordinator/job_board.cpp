#include "coordinator/job_board.h"

namespace ferry {
namespace {

// A burst of short jobs must not push an image out before its artist has had time to fetch it.
constexpr Duration kLeastKeptTime = 1h;
constexpr size_t kBurstFactor = 8;

}  // namespace

JobBoard::JobBoard(LeaderContext& context, const Roster& roster, const BlobDirectory& directory,
                   SceneLibrary& library, const Election::Entries& entries)
    : context_(context), roster_(roster), directory_(directory), library_(library) {
  for (const pb::JobRecord& record : parse_records<pb::JobRecord>(entries, Job::kPrefix)) {
    const auto counts = parse_records<pb::CountsRecord>(entries, Job::counts_key(record.number()));
    numbers_by_key_[record.request_key()] = record.number();
    put_on_board(record, counts.empty() ? pb::CountsRecord() : counts[0]);
  }
}

void JobBoard::put_on_board(const pb::JobRecord& record, const pb::CountsRecord& counts) {
  library_.scenes().at(record.scene()).pin(record.number());
  jobs_.try_emplace(record.number(), context_, roster_, directory_,
                    library_.scenes().at(record.scene()), record, counts);
  context_.catalog_revision = context_.stamp_urgent();
}

Job& JobBoard::find(uint32_t number) {
  if (const auto found = jobs_.find(number); found != jobs_.end()) return found->second;
  if (number > 0 && number < context_.farm.next_job())
    throw NotFound("job {} has expired: the farm keeps only the latest images", number);
  throw NotFound("the farm has no job {}", number);
}

std::optional<uint32_t> JobBoard::number_for(const std::string& request_key) const {
  const auto found = numbers_by_key_.find(request_key);
  return found == numbers_by_key_.end() ? std::nullopt : std::optional(found->second);
}

bool JobBoard::awaits_shot(const BlobId& shot) const {
  return std::ranges::any_of(jobs_, [&](const auto& entry) {
    return entry.second.is_missing_a_blob() && blob_id(entry.second.record().shot()) == shot;
  });
}

void JobBoard::check_room() const {
  const size_t unfinished = being_recorded_ + std::ranges::count_if(jobs_, [](const auto& entry) {
                              return !entry.second.has_ended();
                            });
  if (unfinished >= context_.options.max_waiting_jobs) {
    throw RefusedForNow(
        "the farm has {} unfinished jobs, which is its limit; try again when some have ended",
        unfinished);
  }
}

uint32_t JobBoard::add(pb::JobRecord record) {
  check_room();
  record.set_number(context_.farm.next_job());
  library_.find(record.scene()).pin(record.number());
  record.set_kernel(context_.farm.kernel());
  record.set_submitted_at(context_.runtime.unix_seconds());
  context_.farm.set_next_job(record.number() + 1);
  numbers_by_key_[record.request_key()] = record.number();
  ++being_recorded_;
  context_.election.write({{kFarmKey, context_.farm.SerializeAsString()},
                           {Job::record_key(record.number()), record.SerializeAsString()}},
                          [this, record] {
                            --being_recorded_;
                            put_on_board(record, {});
                          });
  return record.number();
}

void JobBoard::review(bool hold_new) {
  expire();
  scheduler_.review(jobs_, hold_new);
  for (auto& [number, job] : jobs_) {
    if (job.is_tracing() && !job.was_ever_dealt()) teach(job);
    job.review();
  }
}

bool JobBoard::is_idle() const {
  return std::ranges::none_of(jobs_, [](const auto& entry) { return entry.second.is_tracing(); });
}

double JobBoard::seconds_until_room() const {
  double soonest = std::numeric_limits<double>::infinity();
  for (const auto& [number, job] : jobs_) {
    if (!job.has_ended() && job.estimate()) soonest = min(soonest, job.estimate()->end);
  }
  return soonest;
}

void JobBoard::teach(Job& job) const {
  const auto teacher = std::find_if(jobs_.rbegin(), jobs_.rend(), [&](const auto& entry) {
    return entry.second.was_ever_dealt() && entry.second.has_the_view_of(job);
  });
  if (teacher != jobs_.rend()) job.learn_from(teacher->second);
}

void JobBoard::expire() {
  std::vector<const Job*> ended;
  for (const auto& entry : jobs_) {
    if (entry.second.has_ended()) ended.push_back(&entry.second);
  }
  if (ended.size() <= context_.options.kept_jobs) return;
  const Job* first =
      std::ranges::min(ended, {}, [](const Job* job) { return job->record().ending_order(); });
  const bool recent = context_.runtime.now() - first->ended_since() < kLeastKeptTime;
  if (recent && ended.size() <= kBurstFactor * context_.options.kept_jobs) return;

  forget(first->record().number());
}

// Workers drop its tiles when it leaves the catalog. If the erasure is then lost with this term,
// the next leader finds a job with no tiles.
void JobBoard::forget(uint32_t number) {
  const pb::JobRecord& record = jobs_.at(number).record();
  library_.scenes().at(record.scene()).unpin(number);
  numbers_by_key_.erase(record.request_key());
  jobs_.erase(number);
  context_.catalog_revision = context_.stamp();
  context_.election.write(
      {{Job::record_key(number), std::nullopt}, {Job::counts_key(number), std::nullopt}}, [] {});
}

}  // namespace ferry
