#pragma once

#include "worker/tiles/film_keeper.h"

namespace ferry {

// Lets the work on a tile go on when the tile gets another first keeper. The new keeper asks the
// former ones which pieces are finished or out, and gives out none until it knows. Whoever has one
// of those pieces finishes it, and its former keeper forwards the sums to whoever asked last.
//
// All this only saves work. If a message is lost, some pieces are traced twice.
class TileMoves {
 public:
  using Adopt = std::function<void(WorkerNumber former, const pb::Response& answer)>;

  TileMoves(const WorkerContext& context, Adopt adopt)
      : context_(context), adopt_(std::move(adopt)) {}

  // Holds each tile until its former keepers have answered, or are late. `adopt` gets each answer.
  void ask_formers(JobId job, const FilmKeeper::Arrivals& arrivals);
  // A tile that has a successor is held too, since the plan that takes it away may be yet to come.
  void note_successor(JobId job, uint32_t tile, WorkerNumber successor);
  void forget_jobs_if(const std::function<bool(JobId)>& has_stopped);

  // How long the other keeper of a move is waited for.
  Duration patience() const;
  // Whether no piece of the tile is to be given out for now.
  bool is_held(JobId job, uint32_t tile) const;
  // The worker that took over the tile from this one, or null if none is up.
  const Address* successor_of(JobId job, uint32_t tile) const;
  // Returns false if there is nobody to send it to.
  bool forward(pb::TracedPiece traced) const;

 private:
  struct Move {
    Instant held_until;
    WorkerNumber successor = kNoWorker;
    uint32_t calls = 0;  // That have yet to be answered.
  };

  const WorkerContext& context_;
  Adopt adopt_;
  std::map<std::pair<JobId, uint32_t>, Move> moves_;  // By job and tile.
};

}  // namespace ferry
