// The parts of TileScheduler that pass open units from one first keeper to the next.

#include "worker/tiles/tile_scheduler.h"

namespace ferry {
namespace {

TileSums rows_of(const TileSums& whole, const PixelRect& rect) {
  TileSums rows(rect, whole.channel_count());
  const size_t above = size_t{rect.y0 - whole.rect().y0} * rect.width() * whole.channel_count();
  std::ranges::copy(whole.sums().subspan(above, rows.sums().size()), rows.sums().begin());
  for (const Mattes::Cover& cover : whole.mattes().ranked()) {
    if (cover.pixel.y >= rect.y0 && cover.pixel.y < rect.y1) rows.mattes().add(cover);
  }
  return rows;
}

}  // namespace

pb::Response TileScheduler::serve(const pb::TakeOver& request) {
  pb::Response answer;
  const LoadedJob* job = loader_.ready_by_id(request.job());
  if (job == nullptr || context_.cluster.address_of(request.keeper()) == nullptr) return answer;
  uint64_t room = clamp<uint64_t>(context_.budget.sending, MemoryBudget::kMostPieceBytes,
                                  Transport::kMaxMessageBytes / 2);
  for (const uint32_t tile : request.tiles()) {
    if (tile >= film_tiles(job->frame->shot.window()).count()) continue;
    moves_.note_successor(job->id, tile, static_cast<WorkerNumber>(request.keeper()));
    const auto end = units_.lower_bound({job->id, tile + 1});
    for (auto entry = units_.lower_bound({job->id, tile}); entry != end; ++entry) {
      // The sums of a unit that is committing are a disk thread's.
      if (!entry->second.committing) pass_on(entry->first, job->frame->shot, room, answer);
    }
  }
  review();
  return answer;
}

void TileScheduler::pass_on(const TileStateName& from, const Shot& shot, uint64_t& room,
                            pb::Response& answer) const {
  const Unit& unit = units_.at(from);
  for (uint32_t index = 0; index < unit.slots.size(); ++index) {
    const Slot& slot = unit.slots[index];
    const Piece piece = piece_of(from, unit, index);
    if (slot.is_done) {
      if (room == 0) continue;
      pb::TracedPiece& traced = *answer.add_begun()->mutable_traced();
      traced = piece.with(rows_of(*unit.sums, piece.rect(shot)));
      room -= min<uint64_t>(room, traced.sums().size());
    } else if (slot.times_given > 0) {
      pb::BegunPiece& begun = *answer.add_begun();
      piece.write(*begun.mutable_traced()->mutable_piece());
      const Duration out = slot.out_before + context_.runtime.now() - slot.given_at;
      begun.set_milliseconds(static_cast<uint32_t>(out / 1ms));
    }
  }
}

// The sums of a piece that is out will come by way of the former keeper, so that is its thief.
void TileScheduler::adopt(WorkerNumber former, const pb::Response& answer) {
  review();
  wake_();
  for (const pb::BegunPiece& begun : answer.begun()) {
    const Piece piece = Piece::from(begun.traced().piece(), context_.cluster.number);
    const LoadedJob* job = loader_.ready_by_id(piece.job);
    if (job == nullptr || !piece.is_part_of(job->frame->shot)) continue;
    open_up_to(piece, former);
    const auto unit = units_.find({piece.job, piece.tile, piece.first_sample});
    // A keeper with another amount of memory cuts its units differently.
    if (unit != units_.end() && piece.top == 0 &&
        std::ranges::none_of(unit->second.slots, &Slot::is_begun)) {
      unit->second.rows_in_a_piece = piece.rows;
      unit->second.slots.resize(divide_up(unit->second.sums->rect().height(), piece.rows));
    }
    if (!wants(piece)) continue;
    if (!begun.traced().sums().empty()) {
      receive(begun.traced());
    } else {
      Slot& slot = unit->second.slots[piece.top / unit->second.rows_in_a_piece];
      if (slot.is_begun()) continue;
      slot = {.thief = former,
              .times_given = 1,
              .given_at = context_.runtime.now(),
              .out_before = 1ms * begun.milliseconds()};
    }
  }
}

}  // namespace ferry
