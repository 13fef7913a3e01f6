#pragma once

#include "base/hash.h"
#include "store/byte_stream.h"

// A record of which most fields are usually left out. Its type lists them once, in a member
// `describe(part)`, and the writer, the reader and the tables of sizes all come from that list:
//
//   part.always(fields...)            They are always sent.
//   part.if_set(fields...)            They are sent unless all their bits are zero.
//   part.when(condition, fields...)   They are sent if the writer finds it true. If the condition
//                                     is a `bool` field, the reader sets that too.
//   part.check(complaint, test)         If the part before it was sent, the reader passes these two
//                                       to its `judge`. So what is left out costs no check.
//   part.check_whole(complaint, test)   The same, whichever parts were sent.
//
// The record starts with a bit for each part that may be left out, seven to a byte, and an eighth
// says that another byte follows. So list the commonest first; those that come after a record's
// last part cost it nothing. The reader does not touch the fields of a part that was left out.
//
// The type may refer to some of its fields. Its `Whole` is the type that has them all in itself.
namespace ferry::sparse {

using Parts = uint64_t;  // A bit for each.
inline constexpr int kPartsInAByte = 7;

// One half of a number's bytes, which can be listed like a field.
template <typename Number, size_t kOffset>
struct Half {
  Number& whole;
};
template <typename Number>
constexpr Half<Number, 0> low(Number& number) {
  return {number};
}
template <typename Number>
constexpr Half<Number, sizeof(Number) / 2> high(Number& number) {
  return {number};
}

template <typename Field>
inline constexpr size_t kSize = sizeof(Field);
template <typename Number, size_t kOffset>
inline constexpr size_t kSize<Half<Number, kOffset>> = sizeof(Number) / 2;
template <typename... Fields>
inline constexpr size_t kSizeOfAll = (kSize<std::remove_cvref_t<Fields>> + ... + 0);

char* address_of(PlainData auto& field) { return reinterpret_cast<char*>(&field); }
template <typename Number, size_t kOffset>
char* address_of(Half<Number, kOffset>& half) {
  return address_of(half.whole) + kOffset;
}

// Only a reader checks anything.
struct Unchecking {
  constexpr void check(const char* /*complaint*/, const auto& /*test*/) {}
  constexpr void check_whole(const char* /*complaint*/, const auto& /*test*/) {}
};

// How long the records of one type are.
class Sizes : public Unchecking {
 public:
  constexpr explicit Sizes(auto record) { record.describe(*this); }

  template <typename... Fields>
  constexpr void always(Fields&&... /*fields*/) {
    for (uint16_t& size : by_byte_[0]) size += kSizeOfAll<Fields...>;
  }
  constexpr void if_set(auto&&... fields) { when(true, fields...); }
  template <typename... Fields>
  constexpr void when(bool /*condition*/, Fields&&... /*fields*/) {
    for (size_t byte = 0; byte < by_byte_[0].size(); ++byte) {
      if ((byte >> count_ % kPartsInAByte & 1) != 0)
        by_byte_.at(count_ / kPartsInAByte)[byte] += kSizeOfAll<Fields...>;
    }
    ++count_;
  }

  struct Head {
    Parts parts = 0;
    size_t bytes = 0;        // Of the head itself.
    size_t field_bytes = 0;  // That follow it.
  };

  // Throws BadInput unless `bytes` start with a whole record.
  Head read_head(ByteView bytes) const {
    Head head;
    for (uint8_t byte = 0x80; byte >= 0x80; ++head.bytes) {
      if (head.bytes == min(bytes.size(), by_byte_.size())) throw BadInput("a record has no end");
      byte = bytes[head.bytes];
      head.parts |= Parts{byte & 0x7fU} << kPartsInAByte * head.bytes;
      head.field_bytes += by_byte_[head.bytes][byte & 0x7f];
    }
    if (head.parts >> count_ != 0) throw BadInput("a record has a part of no known kind");
    if (head.bytes + head.field_bytes > bytes.size()) throw BadInput("a record is cut short");
    return head;
  }
  size_t measure(ByteView bytes) const {
    const Head head = read_head(bytes);
    return head.bytes + head.field_bytes;
  }

 private:
  std::array<std::array<uint16_t, 1 << kPartsInAByte>, 64 / kPartsInAByte> by_byte_{};
  int count_ = 0;
};

template <size_t kBytes>
uint64_t any_bits(const char* bytes) {
  constexpr size_t kFirst = std::bit_floor(std::min(kBytes, sizeof(uint64_t)));
  uint64_t word = 0;
  std::memcpy(&word, bytes, kFirst);
  if constexpr (kBytes > kFirst) word |= any_bits<kBytes - kFirst>(bytes + kFirst);
  return word;
}

struct Writer : Unchecking {
  void always(auto&&... fields) {
    ((std::memcpy(next, address_of(fields), kSizeOfAll<decltype(fields)>),
      next += kSizeOfAll<decltype(fields)>),
     ...);
  }
  void if_set(auto&&... fields) {
    when((any_bits<kSizeOfAll<decltype(fields)>>(address_of(fields)) | ...) != 0, fields...);
  }
  void when(bool condition, auto&&... fields) {
    if (condition) always(fields...);
    parts |= Parts{condition} << count++;
  }

  uint8_t* next;
  Parts parts = 0;
  int count = 0;
};

template <typename Judge>
struct Reader {
  void always(auto&&... fields) {
    is_there = true;
    ((std::memcpy(address_of(fields), next, kSizeOfAll<decltype(fields)>),
      next += kSizeOfAll<decltype(fields)>),
     ...);
  }
  void if_set(auto&&... fields) { when(true, fields...); }
  template <typename Condition>
  void when(Condition&& condition, auto&&... fields) {
    is_there = (parts >> count++ & 1) != 0;
    if constexpr (std::is_same_v<Condition, bool&>) condition = is_there;
    if (is_there) always(fields...);
  }
  void check(const char* complaint, const auto& test) const {
    if (is_there) judge(complaint, test);
  }
  void check_whole(const char* complaint, const auto& test) const { judge(complaint, test); }

  const Judge& judge;
  const uint8_t* next;
  Parts parts;
  int count = 0;
  bool is_there = true;  // Whether the latest part was.
};

// Hashes every field, whether or not it would be sent, except in a large part. Each word has a
// multiplier of its own, and the products are added up in full, so that no step waits for the last.
struct Hasher : Unchecking {
  static constexpr size_t kMostBytesAlways = 64;

  void always(auto&&... fields) { (add<kSizeOfAll<decltype(fields)>>(address_of(fields)), ...); }
  void if_set(auto&&... fields) { always(fields...); }
  void when(bool condition, auto&&... fields) {
    constexpr size_t kBytes = kSizeOfAll<decltype(fields)...>;
    const uint64_t end = count + 1 + kBytes;
    if (kBytes <= kMostBytesAlways || condition) always(condition, fields...);
    count = end;
  }

  template <size_t kBytes>
  void add(const char* bytes) {
    uint64_t word = 0;
    constexpr size_t kFirst = std::bit_floor(std::min(kBytes, sizeof word));
    std::memcpy(&word, bytes, kFirst);
    sum += __uint128_t{word} * scramble(++count);
    if constexpr (kBytes > kFirst) add<kBytes - kFirst>(bytes + kFirst);
  }

  __uint128_t sum = 0;
  uint64_t count = 0;
};

template <typename Record>
uint64_t hash(Record& record) {
  Hasher hasher;
  record.describe(hasher);
  return scramble(static_cast<uint64_t>(hasher.sum)) + static_cast<uint64_t>(hasher.sum >> 64);
}

// Hashes the list itself: the kind of each part, and the place and size of each of its fields.
struct Layout : Unchecking {
  void always(auto&&... fields) { add("always", fields...); }
  void if_set(auto&&... fields) { add("if set", fields...); }
  void when(bool&& /*condition*/, auto&&... fields) { add("when", fields...); }
  void when(bool& flag, auto&&... fields) { add("flag", flag, fields...); }

  void add(std::string_view kind, auto&... fields) {
    sum = hash_of(sum, hash_text(kind));
    ((sum = hash_of(sum, static_cast<uint64_t>(address_of(fields) - start),
                    kSizeOfAll<decltype(fields)>)),
     ...);
  }

  const char* start;
  uint64_t sum = 0;
};

template <typename Record>
uint64_t layout_of() {
  typename Record::Whole record{};
  Layout layout{{}, reinterpret_cast<const char*>(&record)};
  record.describe(layout);
  return layout.sum;
}

template <typename Record>
inline constexpr Sizes kSizesOf{typename Record::Whole{}};

template <typename Record>
[[gnu::flatten]] void write(Bytes& out, Record& record) {
  std::array<uint8_t, sizeof(Parts) + 1 + sizeof(typename Record::Whole)> buffer;
  uint8_t* const fields = &buffer[sizeof(Parts) + 1];
  Writer writer{{}, fields};
  record.describe(writer);
  const int last = (std::bit_width(writer.parts | 1) - 1) / kPartsInAByte;
  uint8_t* const head = fields - last - 1;
  for (int i = 0; i <= last; ++i)
    head[i] =
        static_cast<uint8_t>((writer.parts >> kPartsInAByte * i & 0x7f) | (i < last ? 0x80 : 0));
  append(out, {head, writer.next});
}

template <typename Record, typename Judge>
[[gnu::flatten]] void read(ByteReader& bytes, Record& record, const Judge& judge) {
  const Sizes::Head head = kSizesOf<Record>.read_head(bytes.rest());
  Reader<Judge> reader{judge, bytes.take(head.bytes + head.field_bytes).data() + head.bytes,
                       head.parts};
  record.describe(reader);
}

}  // namespace ferry::sparse
