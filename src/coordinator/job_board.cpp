#include "coordinator/job_board.h"

namespace ferry {
namespace {

constexpr size_t kMaxTracedJobs = 3;
// A second or two of the farm's work.
constexpr uint64_t kSmallJobPathsPerThread = 250'000;
// A burst of short jobs must not push an image out before its artist has had time to fetch it.
constexpr Duration kLeastKeptTime = 1h;
constexpr size_t kBurstFactor = 8;

}  // namespace

uint64_t frame_memory(const Roster& roster) {
  uint64_t least = std::numeric_limits<uint64_t>::max();
  for (const WorkerNumber worker : roster.up()) least = min(least, roster[worker].budget().frames);
  return least;
}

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
  schedule(hold_new);
  for (auto& entry : jobs_) entry.second.review();
}

bool JobBoard::is_idle() const {
  return std::ranges::none_of(jobs_, [](const auto& entry) { return entry.second.is_tracing(); });
}

void JobBoard::schedule(bool hold_new) {
  std::vector<Job*> line;
  for (auto& [number, job] : jobs_) {
    const std::string obstacle = job.needs_tracing() ? job.obstacle() : "";
    job.needs_tracing() && obstacle.empty() ? line.push_back(&job)
                                            : job.set_tracing(false, obstacle);
  }
  std::ranges::sort(line, {}, [](const Job* job) {
    return std::tuple(!job->is_tracing(), -int64_t{job->record().priority()},
                      job->record().number());
  });

  const std::map<uint32_t, std::string> waits = waits_for_memory(line);
  std::erase_if(line, [&](Job* job) {
    const auto wait = waits.find(job->record().number());
    if (wait != waits.end()) job->set_tracing(false, wait->second);
    return wait != waits.end();
  });

  size_t traced = 0;
  uint64_t frame_bytes = 0;
  for (size_t place = 0; place < line.size(); ++place) {
    Job& job = *line[place];
    frame_bytes += job.record().frame_bytes();
    const bool fits =
        place == 0 || (place < kMaxTracedJobs && frame_bytes <= frame_memory(roster_));
    if (job.is_tracing() || (fits && !hold_new && traced == place)) {
      if (!job.was_ever_dealt()) teach(job);
      job.set_tracing(true, "");
      ++traced;
    } else {
      job.set_tracing(false, place == 0 ? "the workers are generating a scene"
                                        : fmt::format("{} job{} ahead of it", place,
                                                      place == 1 ? " is" : "s are"));
    }
  }
  mark_traced_scenes();
}

std::map<uint32_t, std::string> JobBoard::waits_for_memory(std::span<Job* const> line) {
  std::vector<SceneTurns::Claim> claims;
  if (line.empty()) return turns_.review(claims, {}, context_.runtime.now());
  // Workers serve regions in proportion to their memory, so the smallest stands for all.
  MemoryBudget least = roster_[roster_.up().front()].budget();
  uint64_t memory = 0;
  uint64_t threads = 0;
  for (const WorkerNumber worker : roster_.up()) {
    const MemoryBudget budget = roster_[worker].budget();
    if (budget.scene < least.scene) least = budget;
    memory += budget.scene;
    threads += roster_[worker].record.threads();
  }
  const double share = static_cast<double>(least.scene) / static_cast<double>(memory);
  for (const Job* job : line) {
    const pb::SceneRecord& scene = library_.scenes().at(job->record().scene()).record();
    const auto served = static_cast<uint64_t>(share * static_cast<double>(scene.memory_bytes()));
    claims.push_back({job->record().number(),
                      scene.index().id(),
                      scene.name(),
                      {served + scene.index().bytes(), scene.index().bytes()},
                      job->paths_awaited() <= kSmallJobPathsPerThread * threads,
                      job->is_tracing()});
  }
  return turns_.review(claims, {least.scene, least.scene - least.frames}, context_.runtime.now());
}

void JobBoard::mark_traced_scenes() {
  std::set<std::string> traced;
  for (const auto& [number, job] : jobs_) {
    if (job.is_tracing()) traced.insert(job.record().scene());
  }
  for (auto& [id, scene] : library_.scenes()) scene.set_traced(traced.contains(id));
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
