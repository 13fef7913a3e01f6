#include "worker/tiles/tile_moves.h"

namespace ferry {
namespace {

// On a small farm, a keeper that is slow or frozen holds the other up for no longer than this.
constexpr Duration kPatience = 2s;
// Delayed calls can make two workers each other's successors.
constexpr uint32_t kMostForwards = 16;

}  // namespace

void TileMoves::ask_formers(JobId job, const FilmKeeper::Arrivals& arrivals) {
  for (const auto& arrival : arrivals) {
    const auto& [former, tiles] = arrival;
    const Address* address = context_.cluster.address_of(former);
    if (address == nullptr) continue;
    pb::Request request;
    pb::TakeOver& call = *request.mutable_take_over();
    call.set_job(job);
    call.set_keeper(context_.cluster.number);
    call.mutable_tiles()->Add(tiles.begin(), tiles.end());
    for (const uint32_t tile : tiles) {
      Move& move = moves_[{job, tile}];
      move = {context_.runtime.now() + patience(), kNoWorker, move.calls + 1};
    }
    const auto hear = [this, job, arrival](const pb::Response& answer) {
      for (const uint32_t tile : arrival.second) {
        Move& move = moves_[{job, tile}];
        if (move.calls > 0 && --move.calls == 0) move.held_until = {};
      }
      adopt_(arrival.first, answer);
    };
    context_.endpoint.call(*address, std::move(request), kSlowCallTimeout + patience(), hear);
  }
}

void TileMoves::note_successor(JobId job, uint32_t tile, WorkerNumber successor) {
  moves_[{job, tile}] = {context_.runtime.now() + patience(), successor};
}

void TileMoves::forget_jobs_if(const std::function<bool(JobId)>& has_stopped) {
  std::erase_if(moves_, [&](const auto& entry) { return has_stopped(entry.first.first); });
}

Duration TileMoves::patience() const { return context_.cluster.stretched(kPatience); }

bool TileMoves::is_held(JobId job, uint32_t tile) const {
  const auto found = moves_.find({job, tile});
  return found != moves_.end() && context_.runtime.now() < found->second.held_until;
}

const Address* TileMoves::successor_of(JobId job, uint32_t tile) const {
  const auto found = moves_.find({job, tile});
  return found == moves_.end() ? nullptr : context_.cluster.address_of(found->second.successor);
}

bool TileMoves::forward(pb::TracedPiece traced) const {
  const Address* successor = successor_of(traced.piece().job(), traced.piece().tile());
  if (successor == nullptr || traced.forwards() >= kMostForwards) return false;
  traced.set_forwards(traced.forwards() + 1);
  pb::Envelope envelope;
  *envelope.mutable_traced_piece() = std::move(traced);
  context_.endpoint.notify(*successor, std::move(envelope));
  return true;
}

}  // namespace ferry
