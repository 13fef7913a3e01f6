#include "coordinator/drain/drainer.h"

#include <fmt/format.h>

namespace ferry {
namespace {

constexpr Duration kReviewPeriod = 200ms;
constexpr Duration kCountPeriod = 500ms;
constexpr Duration kTimeForUsualRepairs = 3s;
constexpr size_t kCopiesACount = 64;

}  // namespace

void Drainer::change(const pb::WorkerChange& change, const Reply& reply) {
  using Change = pb::WorkerChange;
  if (change.action() == Change::NONE || !Change::Action_IsValid(change.action()))
    throw BadInput("the action must be DRAIN, UNDRAIN or FORGET");
  pb::ApiResponse response;
  if (const auto known = membership_.known().find(change.worker());
      known != membership_.known().end()) {
    const WorkerNumber worker = known->second;
    apply(change, worker);
    if (change.action() != Change::FORGET) *response.mutable_worker() = membership_.info(worker);
  } else if (change.action() != Change::FORGET) {
    throw NotFound("the farm knows no worker '{:.200}'", change.worker());
  }
  context_.election.confirm([reply, response] { reply.send(response); });
}

void Drainer::apply(const pb::WorkerChange& change, WorkerNumber worker) {
  const pb::WorkerRecord& record = membership_[worker].record;
  const bool forgets = change.action() == pb::WorkerChange::FORGET;
  const bool drains = change.action() == pb::WorkerChange::DRAIN;
  if (change.has_version() && change.version() != record.version()) {
    if (!forgets && drains == record.draining()) return;
    throw Conflict("{} has been changed meanwhile; look at it, and ask again", record.name());
  }
  if (forgets && membership_.seems_to_run(worker))
    throw RefusedForNow("{} is running; drain it and stop it first", record.name());
  if (drains && !record.draining() && membership_.is_up(worker)) check_can_drain(worker);
  if (forgets) {
    membership_.forget(worker);
  } else {
    membership_.set_draining(worker, drains);
  }
}

void Drainer::check_can_drain(WorkerNumber worker) const {
  const std::string& name = membership_[worker].record.name();
  const auto goes = [&](WorkerNumber other) {
    return other == worker || membership_[other].record.draining();
  };
  if (!membership_.can_spare(goes)) {
    throw RefusedForNow(
        "without {}, too few workers or failure domains would be left to keep two copies apart; "
        "add a worker first",
        name);
  }
  uint64_t memory = 0;
  for (const WorkerNumber other : membership_.writable())
    memory += goes(other) ? 0 : membership_[other].budget().scene;
  for (const auto& [id, scene] : library_.scenes()) {
    if (scene.record().geometry_bytes() <= memory) continue;
    throw RefusedForNow(
        "without {}, the workers would have {} of memory for geometry, and scene {} has {}; add a "
        "worker first",
        name, format_size(memory), scene.record().name(),
        format_size(scene.record().geometry_bytes()));
  }
}

void Drainer::review() {
  std::erase_if(counts_, [&](const auto& entry) {
    return !membership_.is_up(entry.first) || membership_.is_staying(entry.first) ||
           membership_[entry.first].record.session() != entry.second->session;
  });
  const Instant now = context_.runtime.now();
  if (std::ranges::none_of(counts_,
                           [](const auto& entry) { return entry.second->blobs.value_or(0) > 0; }))
    last_without_blobs_ = now;
  if (membership_.leaving().empty()) return;
  if (membership_revision_ == membership_.revision() && now - last_review_ < kReviewPeriod) return;
  membership_revision_ = membership_.revision();
  last_review_ = now;
  for (const WorkerNumber worker : membership_.leaving())
    membership_.set_needed_for(worker, need_for(worker));
}

std::string Drainer::need_for(WorkerNumber worker) {
  if (membership_[worker].reported == 0) return "it has yet to say what it has";
  size_t regions = 0;
  size_t tiles = 0;
  for (const auto& entry : library_.scenes()) regions += entry.second.count_relying_on(worker);
  for (const auto& entry : board_.jobs()) tiles += entry.second.count_relying_on(worker);
  if (regions + tiles > 0)
    return fmt::format("{} regions and {} tiles are still to be copied", regions, tiles);

  if (std::ranges::count(context_.leavers_with_copies, worker) > 0)
    return "its copies of the farm's records are still to be handed over";
  if (membership_[worker].unreported_below > 0) return "it has yet to say all that it has";
  if (board_.shots().is_copying_to(worker) || rescue_.is_copying_to(worker)) {
    counts_.erase(worker);
    return "a blob is still being copied to it";
  }

  // Reports leave out the jobs' shots and the blobs of incomplete regions, so those are counted
  // here.
  count_blobs();
  if (!counts_.contains(worker) || !counts_.at(worker)->blobs)
    return "its copies are being counted";
  const size_t blobs = *counts_.at(worker)->blobs;
  if (blobs == 0) return {};
  return fmt::format("{} blobs are still to be copied", blobs);
}

// Another worker's copy may be about to be deleted as surplus because a leaving worker vouched for
// the blob. So all offers to delete are withdrawn before the count. A leaving worker is not asked
// to vouch, so that is needed only after a change of workers, and collection goes on beside a
// drain.
void Drainer::count_blobs() {
  if (context_.runtime.now() < next_count_) return;
  next_count_ = Instant::max();
  for (const WorkerNumber worker : membership_.leaving())
    counts_.try_emplace(worker,
                        std::make_shared<Count>(Count{membership_[worker].record.session()}));
  const auto keep = [this, counts = counts_](const std::map<WorkerNumber, size_t>& found) {
    next_count_ = context_.runtime.now() + kCountPeriod;
    for (const auto& [worker, blobs] : found) {
      if (counts.contains(worker)) counts.at(worker)->blobs = blobs;
    }
  };
  const auto count = [this, keep, revision = membership_.revision()](bool all_answered) {
    if (!all_answered) return keep({});
    offers_withdrawn_at_ = revision;
    const bool is_overdue = context_.runtime.now() - last_without_blobs_ >= kTimeForUsualRepairs;
    const auto copy_some = [this, left = is_overdue ? kCopiesACount : 0](const BlobId& id) mutable {
      if (left == 0) return;
      --left;
      copy(id);
    };
    // The regions of a scene of another version are strays, in case the farm goes back.
    const bool may_go_back = std::ranges::any_of(library_.scenes(), [](const auto& entry) {
      const HeldScene& scene = entry.second;
      return !scene.is_readable() && (!scene.record().removed() || scene.is_pinned());
    });
    directory_.count_relying_on_leavers(lifetime_.guard(keep), lifetime_.guard(copy_some),
                                        may_go_back);
  };
  using Offers = BlobListings::Offers;
  const bool withdraws = offers_withdrawn_at_ != membership_.revision();
  directory_.catch_up(membership_.up(), lifetime_.guard(count),
                      withdraws ? Offers::kWithdraw : Offers::kKeep);
}

// No plan names the blobs of a scene whose index is lost, and so no usual repair copies them.
void Drainer::copy(const BlobId& id) {
  std::map<WorkerNumber, std::vector<BlobId>> questions;
  for (const WorkerNumber holder : directory_.holders(id)) questions[holder] = {id};
  const auto sizes = std::make_shared<BlobDirectory::Sizes>();
  const auto start = [this, id, sizes](const BlobDirectory::Vouchers&) {
    if (!sizes->contains(id) || directory_.has_enough_copies(id)) return;
    const pb::BlobRef blob = blob_ref(id, sizes->at(id));
    try {
      directory_.require_room_for(blob);
    } catch (const RefusedForNow&) {
      return;
    }
    board_.shots().repair(blob);
  };
  directory_.ask_to_vouch(questions, BlobDirectory::Proof::kChecked, lifetime_.guard(start), sizes);
}

}  // namespace ferry
