#include "coordinator/api/bake_api.h"

#include "bake/bake_task.h"
#include "coordinator/scenes/placement.h"
#include "coordinator/scenes/shares.h"
#include "protocol/wire/bake_terms.h"

namespace ferry {
namespace {

// What an interrupted bake has made is kept this long, for the same command to find.
constexpr Duration kTimeToResume = 1h;
constexpr size_t kMaxBakes = 256;
constexpr size_t kPartsReleasedAtOnce = 128;

// The disks keep room for the regions that a saved scene has lost, and only a push can fill it. Its
// bake may have to make the scene's other regions again too.
uint64_t bytes_of_scenes_with_losses(SceneLibrary& library) {
  uint64_t bytes = 0;
  for (const auto& [id, scene] : library.scenes()) {
    const pb::SceneRecord& record = scene.record();
    if (!record.was_held() || !scene.is_readable() || scene.can_be_fetched() || scene.is_shelved())
      continue;
    if (!scene.lost_regions().empty()) bytes += record.geometry_bytes() + record.texture_bytes();
  }
  return bytes;
}

// A worker refuses chunks that would take its disk's reserve. If all would, a push may still find
// everything baked, so all are listed.
std::vector<WorkerNumber> bakers_of(const Membership& membership) {
  std::vector<WorkerNumber> all;
  std::ranges::set_difference(membership.writable(), membership.spared(Chore::kChunks),
                              std::back_inserter(all));
  std::vector<WorkerNumber> bakers = all;
  std::erase_if(bakers, [&](WorkerNumber w) {
    return membership.disks()[w].free <= membership.disks().reserve_of_bakes(w);
  });
  return bakers.empty() ? all : bakers;
}

}  // namespace

std::optional<std::vector<BlobId>> blobs_of_part(const std::string& part) try {
  return blobs_of(decode_part(Bytes(part.begin(), part.end()), "a part"));
} catch (const BadInput&) {
  return std::nullopt;
}

struct BakeApi::Search {
  pb::ApiResponse response;
  std::set<uint32_t> found;
  size_t calls = 1;
};

BakeApi::BakeApi(LeaderContext& context, const Membership& membership, BlobDirectory& directory,
                 SceneLibrary& library)
    : context_(context), membership_(membership), directory_(directory), library_(library) {
  lifetime_.every(context.runtime, 1s, [this] {
    forget_those_silent_for(
        std::clamp<Duration>(context_.options.keep_unused, kRoundSilence, kTimeToResume));
  });
}

void BakeApi::forget_the_abandoned() { forget_those_silent_for(kRoundSilence); }

void BakeApi::forget_those_silent_for(Duration silence) {
  for (auto next = bakes_.begin(); next != bakes_.end();) {
    const auto& [number, bake] = *next++;
    if (context_.runtime.now() - bake.last_heard > silence) forget(number);
  }
}

// Throws as check_capacity does. It can only estimate, since the scene has no regions yet. The bake
// may be making lost regions again, and then needs no more than the room that is kept for them.
void BakeApi::check_room_for(const pb::FindBakedRequest& scene) {
  const uint64_t new_bytes =
      scene.new_bytes() - min(scene.new_bytes(), bytes_of_scenes_with_losses(library_));
  const std::vector<double> shares = fair_shares(membership_, scene.new_bytes());
  std::map<WorkerNumber, Burden> burdens;
  for (size_t place = 0; const WorkerNumber worker : membership_.writable()) {
    const auto share_of = [share = shares[place++]](uint64_t bytes) {
      return static_cast<uint64_t>(static_cast<double>(min(bytes, kGigabyte * kMegabyte)) * share);
    };
    burdens[worker] = {share_of(scene.geometry_bytes()),
                       share_of(new_bytes) * membership_.wanted_copies()};
  }
  if (has_memory_for(burdens, membership_) && !has_disk_for(burdens, membership_))
    context_.disks.confirm_shortage(std::to_string(scene.bake()), membership_.writable());
  check_capacity(burdens, membership_);
}

void BakeApi::forget(uint64_t bake) {
  if (auto entry = bakes_.extract(bake))
    release(std::make_shared<Holds>(std::move(entry.mapped().holds)));
}

// A bake may hold hundreds of thousands of blobs, so they are let go over many callbacks.
void BakeApi::release(const std::shared_ptr<Holds>& holds) {
  for (size_t i = 0; i < kPartsReleasedAtOnce && !holds->empty(); ++i) holds->erase(holds->begin());
  if (!holds->empty())
    context_.runtime.after(10ms, lifetime_.guard([this, holds] { release(holds); }));
}

void BakeApi::hear_of(uint64_t bake) {
  if (bakes_.size() == kMaxBakes && !bakes_.contains(bake)) {
    forget(std::ranges::min_element(bakes_, {}, [](const auto& e) {
             return e.second.last_heard;
           })->first);
  }
  bakes_[bake].last_heard = context_.runtime.now();
}

// A blob may be collected before this, if a removed scene had it. Then the push will want it, and
// it is held by the time that it has been baked again.
void BakeApi::hold(uint64_t bake, std::vector<BlobId> part) {
  if (!bakes_.contains(bake)) return;
  BlobHold& hold = bakes_.at(bake).holds[BlobId::of(bytes_of(part))];
  hold = context_.holds.hold_replaceable(std::move(part));
}

void BakeApi::find_baked(const pb::FindBakedRequest& request, const Reply& reply) {
  if (request.is_over()) {
    forget(request.bake());
    return reply.send({});
  }
  unpack_ids(request.keys(), kMaxKeysPerRequest);
  if (membership_.writable().empty()) membership_.require_writers();
  if (request.new_bytes() > 0) check_room_for(request);
  hear_of(request.bake());
  if (request.keys().empty()) return ask_workers(request, reply);
  directory_.when_complete(
      lifetime_.guard([this, request, reply] { ask_workers(request, reply); }));
}

void BakeApi::ask_workers(const pb::FindBakedRequest& request, const Reply& reply) {
  const auto search = std::make_shared<Search>();
  const auto count_one = [this, search, reply] {
    if (--search->calls > 0) return;
    for (const WorkerNumber worker : bakers_of(membership_)) {
      pb::BakerInfo& baker = *search->response.add_bakers();
      baker.set_worker(worker);
      baker.set_task_memory(task_memory(membership_[worker].budget()));
      baker.set_idle_memory(idle_memory(membership_[worker].budget()));
    }
    reply.send(std::move(search->response));
  };

  pb::Request call;
  call.mutable_find_receipts()->set_keys(request.keys());
  call.mutable_find_receipts()->set_published_keys(request.published_keys());
  for (const WorkerNumber worker : membership_.up()) {
    if (request.keys().empty()) break;
    const auto choose = [this, bake = request.bake(), search, worker,
                         count_one](pb::Response response) {
      const auto is_lost = [&](const BlobId& id) { return directory_.holders(id).empty(); };
      for (pb::BakeOutcome& outcome : *response.mutable_outcomes()) {
        const auto blobs = blobs_of_part(outcome.part());
        if (blobs) hold(bake, *blobs);
        if (!blobs || std::ranges::any_of(*blobs, is_lost)) continue;
        if (!search->found.insert(outcome.task()).second) continue;
        outcome.set_worker(worker);
        *search->response.add_outcomes() = std::move(outcome);
      }
      count_one();
    };
    // The worker may have baked these a moment ago.
    const auto hear = [this, worker, choose](pb::Response response) {
      if (response.outcomes().empty()) return choose({});
      directory_.catch_up({&worker, 1},
                          [choose, response = std::move(response)](bool) { choose(response); });
    };
    ++search->calls;
    context_.endpoint.call(membership_[worker].record.address(), call, kSlowCallTimeout,
                           lifetime_.guard(hear));
  }
  count_one();
}

}  // namespace ferry
