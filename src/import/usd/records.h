#pragma once

#include <cstring>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/bytes.h"
#include "import/json.h"

// The stream from the USD translator (translator/) to the baker. Each record is the size of its
// header and the size of its body, as 64-bit little-endian numbers, then a JSON object, and then
// the body. Wherever the header needs an array, it has {"offset", "size"} of some bytes of the
// body.
//
//   kind        what it holds                                                    read by
//   material    a `key`, `inputs` of a factor and textures, and a `network`      materials.h
//   mesh        USD's own arrays, for the prototype `into` or else the world     geometry.h
//   curves      likewise                                                         geometry.h
//   volume      a field over OpenVDB grids, for the prototype `into`             volumes.h
//   instances   `transforms` of a `prototype`, for the prototype `into` or else  prototypes.h
//               the world
//   instance_table  primvars of instances, which have a `first_number` in it     materials.h
//   asset       the `asset` of the object that is its `place`                    stream.h
//   stub        in a push, in the place of a mesh or curves: its `digest`        stubs.h
//   spooled     where in the scratch folder the record with a `digest` is        memo_exchange.h
//   memo        a `value` for the push's cache, under a `slot`                   memo_exchange.h
//   doubt       nothing; it says that no memo of this stream may be kept         memo_exchange.h
//   no_room     a `text`, if the scratch folder is full; the stream ends here    memo_exchange.h
//   question    something that the translator waits to be told                   questions.h
//   glow        a `frame`, for Roster::add_glow_frame
//   file        a `path` that was read, looked for, or given for an `asset`, for FileVersions
//   warning     a `text`
//   unsupported a `text`, and `what`, which is the name of a kind in ../unsupported.h
//   error       a `text`; the stream ends here
//   shot        the camera, settings and lights of each pass; the stream ends    stream.h
//
// What moves has a `key_count`: so many blocks of points, or transforms for each instance.
// If that serves only the vectors of a sharp frame, instances have `drifts`, and geometry has a
// `drift`. The name of a prototype then has what depends on its later keys after a "+".
// For the Cryptomatte of instances, those of the world have an `instancer` and their `ids` in it.
// A `place` is the path of a prim. A material comes before the records that name it, and a
// prototype is complete before it is placed. Nothing in a stream is trusted: whatever is wrong is a
// BadInput.
namespace ferry::usd {

// Fills as much as it can, and returns how much that is. It is less only at the end of the stream.
using ReadBytes = std::function<size_t(std::span<uint8_t>)>;

class Record {
 public:
  // Nothing at the end of the stream, even if that is within a record. Throws BadInput if the
  // record is larger than `limit`. Messages start with `file`.
  static std::optional<Record> read(const ReadBytes& read_bytes, uint64_t limit,
                                    const std::string& file);

  Json fields() const { return {header_, place_}; }
  const std::string& kind() const { return fields()["kind"].text(); }
  const std::string& place() const { return place_; }  // "FILE: PRIM"
  uint64_t size() const { return size_; }

  // It is empty if the field is absent.
  template <PlainData T>
  std::vector<T> array(const Json& field) const {
    const ByteView bytes = bytes_of_array(field, sizeof(T));
    std::vector<T> items(bytes.size() / sizeof(T));
    if (!items.empty()) std::memcpy(items.data(), bytes.data(), bytes.size());
    return items;
  }

 private:
  Record() = default;
  ByteView bytes_of_array(const Json& field, size_t item_size) const;

  nlohmann::json header_;
  Bytes body_;
  std::string place_;
  uint64_t size_ = 0;
};

// Runs `work`, and starts the message of a BadInput with `place` unless it has that already.
template <typename Work>
auto blaming(const std::string& place, const Work& work) {
  try {
    return work();
  } catch (const BadInput& error) {
    if (std::string_view(error.what()).starts_with(place)) throw;
    throw BadInput("{}: {}", place, error.what());
  }
}

// The value that goes with a field's text.
template <typename T>
T choose(const Json& field, std::initializer_list<std::pair<std::string_view, T>> choices) {
  for (const auto& [name, value] : choices) {
    if (field.text() == name) return value;
  }
  field.fail("\"{:.40}\" is not known", field.text());
}

}  // namespace ferry::usd
