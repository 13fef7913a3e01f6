#pragma once

#include <list>

#include "worker/reuse/view_key.h"
#include "worker/tiles/piece.h"

namespace ferry {

// The stolen pieces that this worker was the first to trace, in each of its recent views. It has
// kept their hits, so it can trace them under new lights sooner than anybody else. The pieces' jobs
// are of no account.
class FormerPieces {
 public:
  struct View {
    ViewKey key;
    std::vector<Piece> pieces;
    uint32_t samples = 0;  // How far any frame of it has got here.
  };

  explicit FormerPieces(size_t most_pieces) : most_pieces_(most_pieces) {}

  // It is empty if the view is new, or has been forgotten.
  View& of(const ViewKey& key) {
    const auto found = std::ranges::find(views_, key, &View::key);
    if (found == views_.end()) {
      views_.push_front({key});
      if (views_.size() > kMostViews) forget_oldest();
    } else {
      views_.splice(views_.begin(), views_, found);
    }
    return views_.front();
  }

  void add(const ViewKey& key, const Piece& piece) {
    std::vector<Piece>& pieces = of(key).pieces;
    pieces_ -= std::erase_if(pieces, [&](const Piece& other) {
      return other.tile == piece.tile && other.first_sample == piece.first_sample &&
             other.top == piece.top;
    });
    while (pieces_ >= most_pieces_ && views_.size() > 1) forget_oldest();
    if (pieces_ >= most_pieces_) return;
    pieces.push_back(piece);
    ++pieces_;
  }

 private:
  static constexpr size_t kMostViews = 256;

  void forget_oldest() {
    pieces_ -= views_.back().pieces.size();
    views_.pop_back();
  }

  const size_t most_pieces_;
  size_t pieces_ = 0;
  std::list<View> views_;  // The latest first.
};

}  // namespace ferry
