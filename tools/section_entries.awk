# Prints the entries of packages.txt or wheels.txt that lie in the sections named in `sections`.
{ sub(/#.*/, "") }
/^\[/ { gsub(/[][ ]/, ""); chosen = index(" " sections " ", " " $0 " "); next }
chosen && NF { print $1 }
