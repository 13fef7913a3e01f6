#include "coordinator/recall/recall.h"

namespace ferry {
namespace {

constexpr Duration kRetryPause = 5s;
constexpr size_t kBytesAtOnce = 256 * kKilobyte;

uint64_t mark_of(const std::string& keeper, uint64_t serial) {
  return hash_of(hash_text(keeper), serial);
}

// Between two in the middle, the clock that is nearer the leader's counts.
double median_of(std::vector<double> offsets) {
  std::ranges::sort(offsets);
  return std::clamp(0.0, offsets[(offsets.size() - 1) / 2], offsets[offsets.size() / 2]);
}

// The median of the clocks of the leader and of each failure domain, less the leader's. A domain's
// is the median of its workers'. A silent worker has no vote, since its offset would follow a step
// of the leader's clock.
std::optional<double> median_clock_offset(const Membership& membership) {
  std::map<uint32_t, std::vector<double>> by_domain;
  for (const auto& [name, worker] : membership.known()) {
    const Member& member = membership[worker];
    if (!member.is_unheard() && membership.seems_to_run(worker) &&
        std::isfinite(member.clock_offset))
      by_domain[membership.domain_number(worker)].push_back(member.clock_offset);
  }
  if (by_domain.size() < 2) return std::nullopt;
  std::vector<double> votes = {0};
  for (const auto& [domain, offsets] : by_domain) votes.push_back(median_of(offsets));
  return median_of(std::move(votes));
}

}  // namespace

Recall::Recall(LeaderContext& context, const Membership& membership,
               const Election::Entries& entries, std::function<void(Gathering)> on_gathered)
    : context_(context),
      membership_(membership),
      on_gathered_(std::move(on_gathered)),
      stamps_(context, entries) {
  context.history.clock_correction = [&membership] { return median_clock_offset(membership); };
}

void Recall::hear(WorkerNumber worker, const pb::Heartbeat& heartbeat) {
  const bool is_ours = heartbeat.farm_of_copies() == context_.lineage();
  const uint64_t newest = newest_[worker] = is_ours ? heartbeat.newest_serial() : 0;
  const uint64_t mark = mark_of(heartbeat.worker().name(), newest);
  if (heartbeat.library_mark().farm() == context_.lineage()) veterans_.insert(worker);
  if (context_.history.has(newest) || context_.history.has_recalled(mark)) {
    unchecked_.erase(worker);
    untried_.erase(worker);
  } else if (unchecked_.insert_or_assign(worker, mark).second) {
    untried_.insert(worker);
    last_news_ = context_.runtime.now();
    context_.may_lack_records = true;
  }
}

bool Recall::hear(const std::string& keeper, uint64_t serial, Read read) {
  const uint64_t mark = mark_of(keeper, serial);
  if (context_.history.has(serial) || context_.history.has_recalled(mark)) return false;
  other_news_[mark] = {serial, std::move(read)};
  has_untried_others_ = true;
  last_news_ = context_.runtime.now();
  context_.may_lack_records = true;
  return true;
}

bool Recall::is_checked(WorkerNumber worker) const {
  return newest_.contains(worker) && !unchecked_.contains(worker);
}

// A change is sent to at least two workers that are apart, so no one failure holds up the farm.
// Nor does a worker that an operator has drained, and may well have stopped.
std::vector<WorkerNumber> Recall::awaited_keepers() const {
  std::vector<WorkerNumber> awaited;
  if (!context_.farm.lacks_keepers()) return awaited;
  std::vector<WorkerNumber> known;
  for (const auto& [name, worker] : known_at_first_) {
    if (membership_[worker].record.draining()) continue;
    known.push_back(worker);
    if (!is_checked(worker)) awaited.push_back(worker);
  }
  if (awaited.size() < 2 || membership_.spans_domains(awaited) != membership_.spans_domains(known))
    awaited.clear();
  // One that is forgotten meanwhile has told nothing, and so does not make the others needless.
  std::erase_if(awaited,
                [&](WorkerNumber worker) { return membership_[worker].record.forgotten(); });
  return awaited;
}

void Recall::review() {
  const auto is_gone = [&](const auto& entry) {
    return membership_[entry.first].record.forgotten();
  };
  std::erase_if(unchecked_, is_gone);
  // A keeper may never be able to give its news.
  const bool is_hopeful = context_.runtime.now() - last_news_ < context_.options.keep_unused;
  if (!is_hopeful && !expects_news()) other_news_.clear();
  if (context_.farm.lacks_keepers() && awaited_keepers().empty()) {
    context_.farm.set_lacks_keepers(false);
    context_.save_farm();
  }
  if ((context_.farm.has_gone_back() || stamps_.are_kept()) && has_heard_the_store &&
      other_news_.empty() && std::ranges::all_of(membership_.known(), [&](const auto& entry) {
        return is_checked(entry.second);
      })) {
    context_.history.close_gaps();
    stamps_.erase_all();
    context_.farm.set_has_gone_back(false);
    context_.save_farm();
  }
  const auto runs = [&](const auto& entry) { return membership_.seems_to_run(entry.first); };
  const bool is_due = context_.runtime.now() >= next_try_ &&
                      (std::ranges::any_of(unchecked_, runs) || !other_news_.empty());
  if (!gathering_ && (is_due || has_untried())) gather();
  const bool awaits_news = is_hopeful && (!unchecked_.empty() || !other_news_.empty());
  context_.may_lack_records = context_.farm.has_gone_back() || awaits_news;
  if (context_.may_lack_records) stamps_.begin();
}

// If news comes, the other workers are asked too, since they may have later changes to the same
// keys.
void Recall::gather() {
  is_awaited_ = has_untried();
  untried_.clear();
  has_untried_others_ = false;
  gathering_.emplace();
  const Runtime::Task go_on = countdown(2, [this] {
    if (gathering_->marks.empty()) return finish();
    read_from(false, [this] { finish(); });
  });
  read_others(go_on);
  read_from(true, go_on);
}

// If this leader has been deposed, what seems to be news is its successor's work.
void Recall::read_others(const Runtime::Task& then) {
  if (other_news_.empty()) return then();
  context_.election.confirm([this, then, others = other_news_] {
    const Runtime::Task done = countdown(others.size(), then);
    for (const auto& [mark, other] : others) {
      gathering_->highest_serial = max(gathering_->highest_serial, other.serial);
      other.read([this](const pb::RecordCopy& copy) { gathering_->add(copy); },
                 [this, done, mark = mark](bool has_all) {
                   if (has_all) gathering_->marks.push_back(mark);
                   done();
                 });
    }
  });
}

void Recall::read_from(bool has_news, const Runtime::Task& then) {
  std::vector<WorkerNumber> asked;
  for (const auto& [worker, newest] : newest_) {
    if (newest == 0 || unchecked_.contains(worker) != has_news || !membership_.seems_to_run(worker))
      continue;
    asked.push_back(worker);
    // The file that had this serial may be damaged.
    gathering_->highest_serial = max(gathering_->highest_serial, newest);
  }
  const Runtime::Task done = countdown(asked.size() + 1, then);
  for (const WorkerNumber worker : asked) {
    const auto end = [this, done, mark = has_news ? unchecked_.at(worker) : 0](bool has_all) {
      if (has_all && mark != 0) gathering_->marks.push_back(mark);
      done();
    };
    read(
        membership_[worker].record.address(),
        [this](const pb::RecordCopy& copy) { gathering_->add(copy); }, end);
  }
  done();
}

void Recall::read(const Address& node, const Take& take, const std::function<void(bool)>& done,
                  uint64_t from) const {
  pb::Request request;
  request.set_read_copies(from);
  const auto hear = [this, node, from, take, done](const pb::Response& response) {
    const pb::RecordCopies& page = response.copies();
    if (page.farm() != context_.lineage()) return done(false);
    std::ranges::for_each(page.copies(), take);
    if (page.next() > from) return read(node, take, done, page.next());
    done(true);
  };
  context_.endpoint.call(node, std::move(request), kSlowCallTimeout, lifetime_.guard(hear));
}

// A new copy would hide the news on a worker that has come back with some meanwhile.
void Recall::give(WorkerNumber worker,
                  const std::shared_ptr<const std::vector<pb::RecordCopy>>& copies,
                  const std::function<void(bool)>& done, size_t from) const {
  if (from == copies->size() || !is_checked(worker)) return done(is_checked(worker));
  pb::Request request;
  pb::RecordCopies& page = *request.mutable_keep_copies();
  page.set_farm(context_.lineage());
  for (size_t bytes = 0; from < copies->size(); bytes += (*copies)[from++].ByteSizeLong()) {
    if (bytes >= kBytesAtOnce && (*copies)[from].serial() != (*copies)[from - 1].serial()) break;
    *page.add_copies() = (*copies)[from];
  }
  const auto hear = [this, worker, copies, done, from](const pb::Response& response) {
    if (!response.error().empty()) return done(false);
    give(worker, copies, done, from);
  };
  context_.endpoint.call(membership_[worker].record.address(), std::move(request), kSlowCallTimeout,
                         lifetime_.guard(hear));
}

void Recall::finish() {
  if (gathering_->marks.empty()) {
    gathering_.reset();
    is_awaited_ = false;
    next_try_ = context_.runtime.now() + kRetryPause;
    return;
  }
  context_.runtime.warn("the farm has records that etcd has forgotten, which are taken back");
  for (const pb::RecordCopy& copy : context_.history.dated_copies()) gathering_->add(copy);
  context_.runtime.after({}, lifetime_.guard([this] {
    const std::function<void(Gathering)> end_term = on_gathered_;  // It destroys this object.
    end_term(std::move(*gathering_));
  }));
}

}  // namespace ferry
