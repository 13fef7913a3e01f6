#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace ferry {

// A file's name or path with places for a frame's number, as other renderers and compositors write
// them. Any text is a valid pattern, and whatever is not one of these stays as it is:
//
//     Four digits        ####   @@@@   %04d   $F4   ${F4}   <F4>   <frame4>   {frame:04d}
//                        %(frame)04d   {frame:0>4}   {:04d}   {0:04d}   <STARTFRAME%4>
//     No padding         #      @      %d     $F    ${F}    <F>    <frame>    {frame}
//                        %g     $FF    <FF>   $N    ${FRAME}
//     With two decimals  ####.##       %07.2f
//
// Different frames always give different names, because a fractional frame keeps all its decimals.
// A minus sign takes the place of a digit, as it does in printf.
class FramePattern {
 public:
  explicit FramePattern(std::string_view text);

  bool has_place() const { return !places_.empty(); }
  // Whether the only place is a single # or @, which may well be part of an ordinary name.
  bool is_doubtful() const { return places_.size() == 1 && places_[0].length == 1; }
  // Returns the text with the frame's number in every place. The frame must be finite.
  std::string at(double frame) const;

  struct Place {
    size_t start = 0;  // This and `length` are the place's bytes in the text.
    size_t length = 0;
    size_t digits = 0;  // The least before the point, and the least after it.
    size_t decimals = 0;
  };

 private:
  std::string text_;
  std::vector<Place> places_;
};

// Returns what looks like some other program's variable or place for a frame's number, such as
// ${CUE_FRAME}, {{frame}}, <Frame#>, %s or ????, in a name in which FramePattern finds no place.
// It is empty for ordinary names, such as take#2, icon@2x, 50%denoised and my%20dog.
std::string_view unexpanded_mark_in(std::string_view name);
// Whether the text has the word "frame", in any of its usual cases.
bool speaks_of_a_frame(std::string_view text);

}  // namespace ferry
