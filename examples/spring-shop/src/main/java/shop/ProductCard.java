package shop;

record ProductCard(String title, String price, int stock, int updateCount) {}
