#include "worker/training/cell_folder.h"

#include "protocol/training_digests.h"
#include "render/cache/light_cache.h"

namespace ferry {
namespace {

// A fold takes at most one part in so many of the memory for scenes, and has this much in any case.
constexpr uint64_t kShareOfAFold = 16;
constexpr uint64_t kLeastFoldBytes = 4 * kKilobyte;
constexpr uint32_t kMostLanes = 4;

void check_holders(const pb::TrainingTiles& training) {
  if (training.holders().empty() ||
      std::ranges::adjacent_find(training.holders(), std::greater_equal(),
                                 &pb::TileHolder::worker) != training.holders().end() ||
      training.holders().rbegin()->worker() >= kMaxWorkers)
    throw BadInput("the list of a training's tiles is malformed");
}

Duration patience_of(const pb::TrainingTiles& training) { return 1ms * training.patience_ms(); }

pb::Response answer_to(const pb::FoldCells& order, std::span<const CellRun> runs,
                       std::span<const uint64_t> digests) {
  const ScopedActivity doing(Activity::kFilm);
  const auto add_up = order.settles() ? settle_runs : merge_runs;
  const CellRun run =
      add_up(runs, order.sums_per_cell(), {order.shard(), order.shards(), order.first_place()},
             order.most_bytes());
  pb::Response response;
  pb::FoldedCells& folded = *response.mutable_folded();
  folded.set_cells(run.bytes.data(), run.bytes.size());
  folded.set_last_place(run.last_place);
  if (order.shard() == 0 && order.first_place() == 0)
    folded.mutable_digests()->Add(digests.begin(), digests.end());
  return response;
}

}  // namespace

struct CellFolder::Making {
  pb::FoldCells order;  // What the orders of all shards have in common.
  Endpoint::Respond respond;
  Instant deadline;
  LightCacheBuilder builder;
  std::shared_ptr<const void> reservation;
  std::vector<uint64_t> digests;  // By tile.
};

CellFolder::CellFolder(const WorkerContext& context, Disk& disk, TileStore& store,
                       BlobFetcher& fetcher, MemoryBroker& broker)
    : context_(context), disk_(disk), store_(store), fetcher_(fetcher), broker_(broker) {
  SpilledCells::remove_all(disk);
}

// Returns how much could be reserved, and what keeps it so.
std::pair<uint64_t, std::shared_ptr<const void>> CellFolder::reserve(uint64_t wanted) {
  while (!broker_.reserve(wanted)) wanted /= 2;
  return {wanted,
          {nullptr, lifetime_.guard([this, wanted](const void*) { broker_.release(wanted); })}};
}

// A call may come after the plan that stopped its stage, so a fold goes once it is no longer asked
// for. It outlasts the leader's patience, since the next try can use what this one has read.
std::shared_ptr<CellFolder::Fold> CellFolder::fold_for(const pb::FoldCells& order) {
  const JobId stage = order.training().stage();
  const Instant kept_until = context_.runtime.now() + 2 * patience_of(order.training());
  if (const auto found = folds_.find(stage); found != folds_.end()) {
    found->second->kept_until = std::max(found->second->kept_until, kept_until);
    return found->second;
  }
  auto [room, reservation] =
      reserve(min(order.useful_room(), context_.budget.scene / kShareOfAFold));
  const auto fold = folds_[stage] = std::make_shared<Fold>(Fold{
      .room = max(room, kLeastFoldBytes), .reservation = reservation, .kept_until = kept_until});
  expire(stage, fold);
  return fold;
}

void CellFolder::expire(JobId stage, const std::weak_ptr<Fold>& watched) {
  const auto found = folds_.find(stage);
  if (found == folds_.end() || found->second != watched.lock()) return;
  const Duration left = found->second->kept_until - context_.runtime.now();
  if (left <= Duration{}) return forget(stage);
  context_.runtime.after(left, lifetime_.guard([this, stage, watched] { expire(stage, watched); }));
}

// Its files go with its last user.
std::shared_ptr<SpilledCells> CellFolder::make_spill(const pb::FoldCells& order, uint64_t room) {
  const auto cells =
      std::make_shared<SpilledCells>(disk_, spills_made_++, order.sums_per_cell(), room);
  const auto remove = [this, cells](const SpilledCells*) {
    if (cells->is_empty()) return;
    context_.runtime.run_in(
        Runtime::Pool::kDisk, [cells] { cells->clear(); }, [] {});
  };
  return {cells.get(), lifetime_.guard(remove)};
}

void CellFolder::serve(const pb::FoldCells& order, const Endpoint::Respond& respond) {
  check_holders(order.training());
  if (order.shard() >= order.shards() ||
      order.sums_per_cell() > CellLayout::kSlots + 3 * CellLayout::kMostSlots ||
      order.sums_per_cell() < CellLayout::kSlots)
    throw BadInput("the order to fold some cells is malformed");
  const std::shared_ptr<Fold> fold = fold_for(order);
  if (order.training().holders_size() == 1) return serve_own(order, fold, respond);
  ask(divide(order), fold->room, [this, order, fold, respond](Answers answers) {
    if (!answers.error.empty()) return respond(error_response(answers.error));
    context_.runtime.offload(
        Runtime::Pool::kDisk,
        [order, answers = std::make_shared<Answers>(std::move(answers))] {
          return answer_to(order, answers->runs, answers->digests);
        },
        [fold, respond](Result<pb::Response> result) { respond(response_of(std::move(result))); });
  });
}

void CellFolder::serve_own(const pb::FoldCells& order, const std::shared_ptr<Fold>& fold,
                           const Endpoint::Respond& respond) {
  if (!fold->own || !fold->own->serves(order.training().holders(0), order.first_place())) {
    const uint64_t room = fold->room / 2;
    fold->own =
        std::make_shared<OwnCells>(context_.runtime, store_, order.training(), order.first_place(),
                                   room, clamp(context_.options.threads, 1U, kMostLanes),
                                   fold->may_spill ? make_spill(order, room) : nullptr);
  }
  const auto answer = [this, order, fold, own = fold->own, respond](const OwnCells::Page& page) {
    if (!page.value && own->has_failed_to_spill()) {
      if (fold->may_spill)
        context_.runtime.warn("a light cache is folded slowly, without the disk: {}", page.error);
      fold->may_spill = false;
      return serve_own(order, fold, respond);
    }
    if (!page.value)
      return respond(error_response(fmt::format("on {}, {}", context_.options.name, page.error)));
    context_.runtime.offload(
        Runtime::Pool::kDisk,
        [order, own, runs = *page.value] { return answer_to(order, *runs, own->digests()); },
        [fold, respond](Result<pb::Response> result) { respond(response_of(std::move(result))); });
  };
  fold->own->get(order.first_place(), answer);
}

// The holders of one row are asked one by one. Those of several are asked through one of each row,
// which is in this worker's column if it can be.
std::vector<CellFolder::Order> CellFolder::divide(const pb::FoldCells& order) const {
  const auto& holders = order.training().holders();
  const uint32_t columns = context_.options.grid_columns;
  const bool is_one_row = holders[0].worker() / columns == holders.rbegin()->worker() / columns;
  const auto part_of = [&](const pb::TileHolder& holder) {
    return is_one_row ? holder.worker() : holder.worker() / columns;
  };
  pb::FoldCells blank = order;
  blank.mutable_training()->clear_holders();
  blank.set_settles(false);
  std::vector<Order> orders;
  for (int i = 0; i < holders.size(); ++i) {
    if (i == 0 || part_of(holders[i]) != part_of(holders[i - 1])) orders.emplace_back(0, blank);
    *orders.back().second.mutable_training()->add_holders() = holders[i];
  }
  for (auto& [callee, part] : orders) {
    const auto& members = part.training().holders();
    const auto neighbour = std::ranges::find_if(members, [&](const pb::TileHolder& one) {
      return one.worker() % columns == context_.cluster.number % columns;
    });
    const auto other = members.begin() + static_cast<int>(order.shard() % members.size());
    callee = static_cast<WorkerNumber>((neighbour != members.end() ? neighbour : other)->worker());
  }
  return orders;
}

// The answers together take a quarter of the room, since a worker may be asking for three folds at
// once: as the maker, for a shard, and for its row. A failure is passed on without waiting.
void CellFolder::ask(std::vector<Order> orders, uint64_t room,
                     const std::function<void(Answers)>& done) {
  struct Asking {
    std::vector<pb::FoldedCells> replies;
    size_t awaited;
  };
  const auto asking =
      std::make_shared<Asking>(Asking{std::vector<pb::FoldedCells>(orders.size()), orders.size()});
  const auto hear = [asking, done](size_t place, pb::Response response) {
    if (asking->awaited == 0) return;
    if (!response.has_folded()) {
      asking->awaited = 0;
      return done({.error = response.error().empty() ? "an answer is empty" : response.error()});
    }
    asking->replies[place] = std::move(*response.mutable_folded());
    if (--asking->awaited > 0) return;
    Answers answers;
    for (pb::FoldedCells& reply : asking->replies) {
      const ByteView cells = bytes_of(reply.cells());
      answers.runs.push_back({{cells.begin(), cells.end()}, reply.last_place()});
      answers.digests.insert(answers.digests.end(), reply.digests().begin(), reply.digests().end());
      pb::FoldedCells().Swap(&reply);
    }
    done(std::move(answers));
  };
  const uint64_t most_bytes =
      min<uint64_t>(room / 4 / orders.size(), Transport::kMaxMessageBytes / 2);
  for (size_t place = 0; place < orders.size(); ++place) {
    auto& [callee, order] = orders[place];
    const Address* address = context_.cluster.address_of(callee);
    if (address == nullptr) return hear(place, error_response("a holder of its tiles is down"));
    order.set_most_bytes(most_bytes);
    const Duration patience = patience_of(order.training());
    pb::Request request;
    *request.mutable_fold_cells() = std::move(order);
    context_.endpoint.call(*address, std::move(request), patience, std::bind_front(hear, place));
  }
}

void CellFolder::make(const pb::TrainingTiles& training, const Endpoint::Respond& respond) {
  check_holders(training);
  const Shot shot = training_shot_of(training);
  const uint32_t tiles = film_tiles(shot.window()).count();
  std::vector<uint32_t> listed;
  for (const pb::TileHolder& holder : training.holders())
    listed.insert(listed.end(), holder.tiles().begin(), holder.tiles().end());
  std::ranges::sort(listed);
  if (listed.size() != tiles || listed.back() >= tiles ||
      std::ranges::adjacent_find(listed) != listed.end())
    throw BadInput("a light cache needs each tile of its training once");

  pb::FoldCells order;
  *order.mutable_training() = training;
  order.set_settles(true);
  order.set_shards(min<uint32_t>(training.holders_size(), context_.options.grid_columns));
  order.set_sums_per_cell(CellLayout(shot).sums_per_cell());
  // With this much, no answer is cut short unless the shards are very uneven.
  order.set_useful_room(6 * shot.window().area() * CellRun::bytes_a_path(order.sums_per_cell()) /
                        order.shards());
  ask_for_shards(std::make_shared<Making>(Making{
                     std::move(order), respond, context_.runtime.now() + patience_of(training),
                     LightCacheBuilder(shot), reserve(2 * LightCache::most_bytes(shot)).second,
                     std::vector<uint64_t>(tiles)}),
                 0);
}

void CellFolder::ask_for_shards(const std::shared_ptr<Making>& making, uint32_t first_place) {
  if (context_.runtime.now() >= making->deadline) return;
  const auto& holders = making->order.training().holders();
  const uint32_t row = context_.cluster.number / context_.options.grid_columns;
  const auto first_of_row = std::ranges::lower_bound(holders, row * context_.options.grid_columns,
                                                     {}, &pb::TileHolder::worker);
  std::vector<Order> orders;
  for (uint32_t shard = 0; shard < making->order.shards(); ++shard) {
    const auto place = static_cast<int>((first_of_row - holders.begin() + shard) % holders.size());
    pb::FoldCells& order = orders.emplace_back(holders[place].worker(), making->order).second;
    order.set_shard(shard);
    order.set_first_place(first_place);
  }
  // The blob and its id, after the last round.
  using Made = std::optional<std::pair<Bytes, BlobId>>;
  // `go_on` keeps it alive, so that its reservation ends on the loop.
  const auto build = [making = making.get(),
                      first_place](const Answers& answers) -> std::pair<uint32_t, Made> {
    const ScopedActivity doing(Activity::kFilm);
    if (first_place == 0) {
      if (answers.digests.size() != making->digests.size())
        throw BadInput("some tiles of the training were not folded");
      auto digest = answers.digests.begin();
      for (const pb::TileHolder& holder : making->order.training().holders()) {
        for (const uint32_t tile : holder.tiles()) making->digests[tile] = *digest++;
      }
    }
    const uint32_t last_place =
        unpack_runs(answers.runs, making->order.sums_per_cell(), {}, [&](const CellSums& settled) {
          making->builder.add(settled);
          return true;
        });
    if (last_place < first_place) throw BadInput("an answer ends before it begins");
    if (last_place != kLastPlace) return {last_place, {}};
    Bytes blob = with_training_digests(making->builder.finish(), making->digests);
    const BlobId id = BlobId::of(blob);
    return {last_place, std::pair(std::move(blob), id)};
  };
  const auto go_on = [this, making](Result<std::pair<uint32_t, Made>> result) {
    if (!result.value) return making->respond(error_response(result.error));
    auto& [last_place, made] = *result.value;
    if (!made) return ask_for_shards(making, last_place + 1);
    publish(*making, std::move(made->first), made->second);
  };
  ask(std::move(orders), fold_for(making->order)->room,
      [this, making, build, go_on](Answers answers) {
        if (!answers.error.empty()) return making->respond(error_response(answers.error));
        context_.runtime.offload(
            Runtime::Pool::kDisk,
            [build, answers = std::make_shared<Answers>(std::move(answers))] {
              return build(*answers);
            },
            go_on);
      });
}

// The frame's plan is about to come, and this worker's loader then keeps the blob.
void CellFolder::publish(Making& making, Bytes blob, const BlobId& id) {
  const pb::BlobRef name = blob_ref(id, blob.size());
  const auto shared = std::make_shared<const Bytes>(std::move(blob));
  fetcher_.note_loaded(id, shared);
  context_.runtime.after(kCallTimeout, [shared] {});
  fetcher_.store(name, {}, [this](const std::string& error) {
    if (!error.empty()) context_.runtime.warn("cannot save a light cache: {}", error);
  });
  pb::Response response;
  *response.mutable_light_cache() = name;
  making.respond(std::move(response));
}

}  // namespace ferry
