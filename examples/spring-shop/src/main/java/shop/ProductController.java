package shop;

import jakarta.persistence.EntityManager;
import jakarta.persistence.LockModeType;
import java.math.BigDecimal;
import java.util.List;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

@RestController
class ProductController {
  private final EntityManager entities;

  ProductController(EntityManager entities) {
    this.entities = entities;
  }

  @PostMapping("/products")
  @Transactional
  long createProduct(String title, BigDecimal price, int stock) {
    Product product = new Product();
    product.title = title;
    product.setPrice(price);
    product.stock = stock;
    entities.persist(product);
    return product.id;
  }

  @PostMapping("/products/{id}")
  @Transactional
  void updateProduct(@PathVariable long id, String title, BigDecimal price) {
    Product product = entities.find(Product.class, id, LockModeType.PESSIMISTIC_WRITE);
    product.title = title;
    product.setPrice(price);
  }

  @GetMapping("/products/{id}")
  @Cacheable("products")
  ProductCard getProduct(@PathVariable long id) {
    return entities.find(Product.class, id).toCard();
  }

  @GetMapping("/products")
  List<ProductCard> searchProducts(String pattern) {
    return entities
        .createQuery("FROM Product WHERE title LIKE :pattern ORDER BY id", Product.class)
        .setParameter("pattern", pattern)
        .getResultList()
        .stream()
        .map(Product::toCard)
        .toList();
  }
}
