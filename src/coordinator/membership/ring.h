#pragma once

#include <functional>

#include "protocol/terms.h"

namespace ferry {

// A fraction of the way round a circle, in units of 2^-64. The lots of consecutive numbers are
// spread evenly, by the golden ratio.
constexpr uint64_t lot_of(uint64_t number) { return number * 0x9e37'79b9'7f4a'7c15; }

// The writable workers on a circle, each at the lot of its number. A worker shares its copies with
// its partners, which are its nearest on either side. So only neighbours are fatal if lost
// together. Nothing is recorded, and a worker that comes or goes changes only its neighbours'
// partners.
class Ring {
 public:
  // With fewer, each would inherit more of a lost worker's regions than its memory can bear.
  static constexpr size_t kPartners = 8;

  struct Partner {
    WorkerNumber worker;
    double size;
  };

  Ring() = default;
  // A worker has more partners if they are smaller than it is. None is in its failure domain.
  Ring(std::vector<WorkerNumber> writable, std::span<const WorkerNumber> up,
       const std::function<double(WorkerNumber)>& size_of,
       const std::function<bool(WorkerNumber, WorkerNumber)>& are_apart);

  size_t size() const { return order_.size(); }
  // Places go round and round.
  WorkerNumber operator[](size_t place) const { return order_[place % order_.size()]; }
  // The place of the first worker at or after this lot.
  size_t place_of(uint64_t lot) const;
  // A worker that is down has none.
  std::span<const Partner> partners_of(WorkerNumber worker) const;
  // Whether either is a partner of the other.
  bool are_neighbours(WorkerNumber a, WorkerNumber b) const;

 private:
  std::vector<WorkerNumber> order_;
  std::vector<std::vector<Partner>> partners_;  // By worker.
};

}  // namespace ferry
